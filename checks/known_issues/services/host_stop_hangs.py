"""A hosted node that is stopped while its host daemon is down must exit.

--variant command:      `sablewire stop`.
--variant pending-htlc: SIGTERM while one payment is in flight.
--variant long-outage:  SIGTERM to an idle node 115 s after the daemon's kill.
--control:              SIGTERM to an idle node 1 s after the daemon's kill.
"""

import time

from network import Network, run_main, wait_until


def check_stop(arguments):
    variant = "control" if arguments.control else arguments.variant
    with Network(["alice", "bob"], [("alice", "bob")], hosted_nodes=["alice"]) as network:
        if variant == "pending-htlc":
            invoice = network.call_api("bob", "invoices", {"amount_msat": 1000})["invoice"]
            network.set_paused("bob", True)
            assert network.call_api("alice", "payments?wait=false", {"invoice": invoice})
            wait_until(lambda: network.call_api("alice", "htlcs"))
        network.kill_processes("host")
        if variant == "pending-htlc":
            network.set_paused("bob", False)
        time.sleep(115 if variant == "long-outage" else 1)
        if variant == "command":
            result = network.run_command("alice", "stop", "--timeout-seconds=5", check=False)
            print(f"stop: exit status {result.returncode}, stderr {result.stderr.strip()!r}")
        else:
            network.processes["alice"].terminate()
        exit_status = network.wait_for_exit("alice", 30)
        print(f"variant {variant}: the node's exit status after at most 30 s is {exit_status}")
        if exit_status is None:
            network.start_processes("host")
            exit_status_after_restart = network.wait_for_exit("alice", 10)
            print(
                f"10 s after the daemon's restart: exit status {exit_status_after_restart}, "
                f"is_draining {network.call_api('alice', 'getinfo').get('is_draining')}"
            )
        print("".join(network.read_log("alice").splitlines(True)[-4:]), end="")
        return exit_status is None


run_main(
    check_stop,
    __doc__,
    lambda parser: parser.add_argument(
        "--variant", choices=["command", "pending-htlc", "long-outage"], default="command"
    ),
)
