"""After both machines reboot, a primary that returns from a volume snapshot remains the primary.

The ledger is paused after the snapshot, so it has no newer token of the disk.
Expected: an invoice that both members had confirmed exists afterwards. --control reboots both with their current disks.
"""

import os
import shutil
import signal

from pair_network import Network, run_script, wait_until


def check_behavior(is_control):
    settings = {name: {"standby": {"failure_timeout_ms": 3000}} for name in ("bob", "bob2")}
    with Network([("alice", "bob")], settings) as network:
        network.start_network()
        primary, standby = network.wait_for_sync()
        assert network.call_api(primary, "invoices", {"amount_msat": 1000})
        network.send_signal(primary, signal.SIGSTOP)
        os.waitid(os.P_PID, network.processes[primary].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        snapshot = {
            path: path.read_bytes() for path in (network.directory / primary / "data").rglob("*") if path.is_file()
        }
        network.send_signal("ledger0", signal.SIGSTOP)
        network.send_signal(primary, signal.SIGCONT)
        payment_hash = network.call_api(primary, "invoices", {"amount_msat": 1000})["fields"]["payment_hash"]
        assert network.wait_for_sync() == (primary, standby)
        network.kill_processes(standby, primary, "ledger0")
        for name in (primary, standby):
            shutil.rmtree(network.directory / f"witness-{name}")
        if not is_control:
            for path, content in snapshot.items():
                path.write_bytes(content)  # A volume snapshot keeps the inodes.
        network.start_processes("ledger0", primary)
        network.wait_for_primary(primary, 10, is_required=False)
        network.start_processes(standby)
        new_primary, _ = network.wait_for_sync()
        wait_until(lambda: network.call_api(new_primary, "getinfo"), "getinfo")
        status, _ = network.send_request(new_primary, f"invoices/{payment_hash}")
        print(f"primary: {new_primary}; HTTP status for the confirmed invoice: {status}")
        assert status in (200, 404)
        return status == 404


run_script(check_behavior)
