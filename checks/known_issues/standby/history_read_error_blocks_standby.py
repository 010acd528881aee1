"""One unreadable sector in the primary's forward history keeps a restarted standby out of sync for good.

docs/standby.md: "A member returns, with any disk: It becomes the standby and catches up."
Expected: the pair is in sync again, as it is when the same sector has wrong content. --control has no read error. It
needs `cc`.
"""

import subprocess
from pathlib import Path

from pair_network import Network, run_script


def stop_member(network, name):
    network.run_command(name, "stop")
    network.processes[name].wait(30)


def check_behavior(is_control):
    settings = {name: {"standby": {"failure_timeout_ms": 3000}} for name in ("bob", "bob2")}
    with Network([("alice", "bob"), ("bob", "carol")], settings) as network:
        library_path = network.directory / "bad_sector.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("bad_sector.c"), "-ldl"], check=True
        )
        network.start_network()
        for _ in range(100):
            network.wait_for_route("alice", "carol")
        stop_member(network, "bob2")
        stop_member(network, "bob")
        if not is_control:
            network.environments["bob"] = {
                "LD_PRELOAD": str(library_path),
                "BAD_SECTOR_PATH_SUBSTRING": f"{0:020}.forwards1",
            }
        network.start_processes("bob")
        network.wait_for_primary("bob")
        network.wait_for_route("alice", "carol")
        print("warnings of the history:", network.list_items("bob", "forwards")[1])
        network.start_processes("bob2")
        members = network.wait_for_sync(25, is_required=False)
        errors = [line for line in network.read_log("bob").splitlines() if "Input/output" in line]
        print(
            f"bob: {network.get_role('bob')}; bob2: {network.get_role('bob2')}; {len(errors)} read errors, the last: {errors[-1:]}"
        )
        return not members


run_script(check_behavior)
