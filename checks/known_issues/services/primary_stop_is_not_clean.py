"""`stop` of a hosted primary exits with 0, but leaves its records with the host daemon.

1. Run bob with a host daemon, and give it a standby.
2. Run `stop` on bob, which hands over and exits with 0. Stop the standby, and then end the daemon.
3. Remove host_directory from the configuration of bob, and start both members.
Expected: bob starts. --control stops the standby first, so that bob does not hand over.
"""

import argparse

from network import Network, run_main, wait_until


def check_stop(arguments: argparse.Namespace) -> bool:
    with Network(["bob"], hosted_nodes=["bob"], node_options="[standby]\nfailure_timeout_ms = 2000") as network:
        network.add_standby("bob", "bob2")
        wait_until(lambda: network.call_api("bob", "invoices", {"amount_msat": 1000}))
        for name in ["bob2", "bob"] if arguments.control else ["bob", "bob2"]:
            network.run_command(name, "stop")
            if (exit_status := network.wait_for_exit(name)) != 0:
                raise RuntimeError(f"{name} exited with {exit_status}")
        network.kill_processes("host")
        network.set_hosted("bob", False)
        network.start_processes("bob", "bob2")
        wait_until(lambda: network.processes["bob"].poll() is not None or network.call_api("bob", "standby"))
        exit_status = network.processes["bob"].poll()
        print(f"exit status of the start without the daemon: {exit_status}; {network.read_log('bob').splitlines()[-1]}")
        return exit_status is not None


run_main(check_stop, __doc__)
