"""After the loss of both members of a pair, the documented restore gives a node that never serves.

1. Take a backup of a pair that is in sync. Pause and then kill both members, and delete their directories.
2. On a new machine, bob3, run `init --recover` and `restore`, and start the node.
Expected: it recovers its channel. --same-address gives the new machine the address of the former primary.
--control never starts a standby.
"""

import shutil
import signal
import sys

from pair_network import Network, run_script, wait_until


def check_behavior(is_control: bool) -> bool:
    settings = {name: {"standby": {"failure_timeout_ms": 2000}} for name in ("bob", "bob2")}
    with Network([("alice", "bob")], settings) as network:
        network.start_network(has_standby=not is_control)
        network.wait_for_route("alice", "bob")
        backup_path = str(network.directory / "bob.backup")
        network.run_command("bob", "backup", backup_path)
        members = ["bob"] if is_control else list(network.wait_for_sync())
        for name in members:
            network.send_signal(name, signal.SIGSTOP)
        network.kill_processes(*members)
        if "--same-address" in sys.argv:
            network.ports["bob3", "listen"] = network.ports["bob", "listen"]
        network.create_node("bob3", "bob")
        network.tokens["bob3"] = network.tokens["bob"]
        for name in members:
            shutil.rmtree(network.directory / name)
        network.run_command("bob3", "restore", backup_path)
        network.start_processes("bob3")

        def has_recovered() -> bool:
            return network.call_api("bob3", "getinfo").get("active_channel_count") == 1

        wait_until(
            lambda: has_recovered() or network.processes["bob3"].poll() is not None,
            "the recovery",
            25,
            is_required=False,
        )
        print(f"exit status: {network.processes['bob3'].poll()}; standby status: {network.call_api('bob3', 'standby')}")
        print(*network.read_log("bob3").splitlines()[-3:], sep="\n")
        return not has_recovered()


run_script(check_behavior)
