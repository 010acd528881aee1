"""One unreadable sector in a result file of the primary makes the standby's copy of the whole file unreadable.

Expected: after a switchover, the node lists every settled payment that it listed before.
--control has no read error. It needs `cc`.
"""

import subprocess
import time
from pathlib import Path

from pair_network import Network, SetupError, run_script

BATCH_SIZE = 200


def count_settled_payments(network, name):
    payments, warnings = network.list_items(name, "payments")
    settled_count = sum(payment["status"] == "settled" for payment in payments)
    print(f"{name}: {settled_count} settled payments; warnings: {warnings}")
    return settled_count


def check_behavior(is_control):
    settings = {
        name: {"switch": {"result_batch_size": BATCH_SIZE}, "standby": {"failure_timeout_ms": 3000}}
        for name in ("bob", "bob2")
    }
    with Network([("bob", "carol")], settings) as network:
        library_path = network.directory / "bad_sector.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("bad_sector.c"), "-ldl"], check=True
        )
        if not is_control:
            network.environments["bob"] = {
                "LD_PRELOAD": str(library_path),
                "BAD_SECTOR_PATH_SUBSTRING": f"payments-paid.{0:012}",
            }
        network.start_network(has_standby=False)
        for _ in range(BATCH_SIZE):
            network.wait_for_route("bob", "carol")
        time.sleep(1)
        network.start_standby()
        expected_count = count_settled_payments(network, "bob")
        network.run_command("bob", "standby", "switchover", is_required=False)
        network.wait_for_primary("bob2")
        if network.wait_for_sync() != ("bob2", "bob"):
            raise SetupError("the switchover did not happen")
        return count_settled_payments(network, "bob2") < expected_count


run_script(check_behavior)
