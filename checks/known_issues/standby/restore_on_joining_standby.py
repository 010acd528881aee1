"""The primary's machine is lost before the standby's first session, and its backup is restored on the standby's
machine.

Expected: the restored node serves, because the ledger knows no pair. --control never starts the standby.
"""

import shutil

from pair_network import Network, run_script, wait_until


def check_behavior(is_control):
    with Network() as network:
        network.start_network(has_standby=False)
        backup_path = str(network.directory / "bob.backup")
        network.run_command("bob", "backup", backup_path)
        network.kill_processes("bob")
        if not is_control:
            network.start_processes("bob2", arguments=["--standby"])
            wait_until(lambda: network.get_role("bob2")[0], "the API of bob2")
            network.run_command("bob2", "stop")
            network.processes["bob2"].wait(30)
        shutil.rmtree(network.directory / "bob2/data", ignore_errors=True)
        network.run_command("bob2", "restore", backup_path)
        network.start_processes("bob2")
        is_primary = network.wait_for_primary("bob2", 25, is_required=False)
        print("bob2:", network.get_role("bob2"), network.send_request("bob2", "getinfo")[1].get("message"))
        return not is_primary


run_script(check_behavior)
