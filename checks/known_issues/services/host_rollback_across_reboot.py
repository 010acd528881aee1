"""A rollback of the host daemon's directory across a reboot is not detected when its node starts.

The ledger is paused after the snapshot, so it has no newer token of the disk.
Expected: a confirmed invoice exists, or the node reports a loss. --control reboots with the current directory.
"""

import shutil

from network import Network, run_main, wait_until


def check_rollback(arguments):
    network = Network(["alice", "bob"], [("alice", "bob")], hosted_nodes=["alice"])
    network.machines = {"alice": "hosted", "host": "hosted"}
    with network:
        network.set_paused("host", True)
        snapshot = {path: path.read_bytes() for path in network.host_directory.rglob("*") if path.is_file()}
        network.set_paused("ledger0", True)
        network.set_paused("host", False)
        invoice = wait_until(lambda: network.call_api("alice", "invoices", {"amount_msat": 1000}))
        network.kill_processes("alice", "host", "ledger0")
        shutil.rmtree(network.directory / "witness-hosted")
        if not arguments.control:
            for path, content in snapshot.items():
                path.write_bytes(content)  # A volume snapshot keeps the inodes.
        network.start_processes("ledger0", "host", "alice")
        network.wait_until_active("alice")
        info = network.wait_until_synced("alice")
        status, _ = network.send_request("alice", f"invoices/{invoice['fields']['payment_hash']}")
        print(f"HTTP status for the confirmed invoice: {status}; has_lost_data: {info['has_lost_data']}")
        assert status in (200, 404)
        return status == 404 and not info["has_lost_data"] and not info["is_stale"]


run_main(check_rollback, __doc__)
