"""H5, K255: a member of a pair that waits for a paused host daemon must end at SIGTERM.

1. Run bob with a host daemon and a standby. Pause the daemon and restart bob, which waits for it.
2. Send SIGTERM to bob. docs/host.md: it "exits with an error within 7 s".
--control kills the daemon instead of pausing it.
"""

import time

from network import Network, run_main


def check_stop(arguments):
    with Network(["bob"], hosted_nodes=["bob"], node_options="[standby]\nfailure_timeout_ms = 1000") as network:
        network.add_standby("bob", "bob2")
        network.kill_processes("bob")
        network.kill_processes("host") if arguments.control else network.set_paused("host", True)
        network.start_processes("bob")
        time.sleep(12)
        network.processes["bob"].terminate()
        start_time, exit_status = time.monotonic(), network.wait_for_exit("bob", 90)
        duration_s = time.monotonic() - start_time
        print(f"exit status {exit_status}, {duration_s:.1f} s after SIGTERM")
        print("".join(network.read_log("bob").splitlines(True)[-4:]), end="")
        return duration_s > 20


run_main(check_stop, __doc__)
