"""A former primary's catch-up overwrites a result file that its only snapshot lists, and `promote` then loses its
payments.

After a takeover, the new primary gives its own result files the names that the former primary has used for others.
Expected: the promoted member has every payment that both members had. --control loses the primary before the catch-up
starts.
"""

import time

from pair_network import Network, SetupError, run_script, wait_until

BATCH_SIZE = 8


def pay_invoices(network, name, count):
    for _ in range(count):
        network.wait_for_route(name, "carol")


def check_behavior(is_control):
    settings = {
        name: {"switch": {"result_batch_size": BATCH_SIZE}, "standby": {"failure_timeout_ms": 3000}}
        for name in ("bob", "bob2")
    }
    with Network([("bob", "carol")], settings, has_proxies=True) as network:
        network.start_network()
        network.wait_for_route("carol", "bob")
        pay_invoices(network, "bob", 2 * BATCH_SIZE)
        time.sleep(1)
        # The primary's first snapshot lists its files. The standby's next checkpoint is due only after four times as many records.
        directory = network.directory / "bob/data"
        if (directory / "wal.1").stat().st_size:
            raise SetupError("the first snapshot preceded the result files")
        wait_until(
            lambda: network.call_api("bob", "invoices", {"amount_msat": 1}) and (directory / "wal.1").stat().st_size,
            "the first snapshot",
            interval_s=0,
        )
        network.run_command("bob", "stop")
        network.processes["bob"].wait(30)
        network.wait_for_primary("bob2")
        time.sleep(1)
        path = min((directory / "results").glob("payments-paid.*"))
        inode = path.stat().st_ino
        if not is_control:
            # The link fails as soon as the standby has replaced `path`.
            proxy = network.peer_proxies["bob"]
            proxy.before_send = lambda: path.stat().st_ino == inode or proxy.set_forwarding(False)
            network.start_processes("bob")
            wait_until(lambda: path.stat().st_ino != inode, f"the replacement of {path.name}", 20, is_required=False)
            print("bob:", network.get_role("bob"))
        network.kill_processes("bob", "bob2")
        network.peer_proxies["bob"].before_send = lambda: None
        network.peer_proxies["bob"].set_forwarding(True)
        network.run_command("bob", "standby", "promote", "--accept-data-loss")
        network.start_processes("bob")
        network.wait_for_primary("bob")
        payments, warnings = network.list_items("bob", "payments")
        settled_count = sum(payment["status"] == "settled" for payment in payments)
        print(
            f"settled payments that both members had: {2 * BATCH_SIZE}; after promote: {settled_count}; warnings: {warnings}; "
            f"copies: {[path.name for path in directory.glob('replaced.*')]}"
        )
        return settled_count < 2 * BATCH_SIZE


run_script(check_behavior)
