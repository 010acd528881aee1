"""After `standby remove`, the node moves to a new address and is started twice with --standby, first in a ledger
outage.

docs/standby.md: "Later starts need no --standby, and it does no harm."
Expected: the node serves once the ledger is back. --control omits the second start.
"""

from pair_network import Network, run_script, wait_until


def stop_member(network, name):
    network.processes[name].terminate()
    network.processes[name].wait(30)


def check_behavior(is_control):
    with Network(settings={name: {"standby": {"failure_timeout_ms": 3000}} for name in ("bob", "bob2")}) as network:
        network.start_network()
        stop_member(network, "bob2")
        wait_until(
            lambda: not network.run_command("bob", "standby", "remove", is_required=False).returncode, "the removal"
        )
        stop_member(network, "bob")
        stop_member(network, "ledger0")
        address = network.get_address("bob", "moved")
        network.write_config("bob", {"": {"listen_address": address, "announced_address": address}})
        for start_index in range(1 if is_control else 2):
            if start_index:
                stop_member(network, "bob")
            network.start_processes("bob", arguments=["--standby"])
            wait_until(lambda: network.get_role("bob")[0], "the API of bob")
        network.start_processes("ledger0")
        if network.wait_for_primary("bob", 20, is_required=False):
            return False
        print("with --standby:", network.get_role("bob"))
        stop_member(network, "bob")
        network.start_processes("bob")
        network.wait_for_primary("bob", 15, is_required=False)
        print("after a restart without --standby:", network.get_role("bob"))
        return True


run_script(check_behavior)
