"""Cancelling a restored hold with a plain lock gives 409 and `outcome_unknown`, although its HTLC is still pending.

alice - hub - bob. bob accepts a payment, is restored from a backup of that state, and cancels after the rebuild.
Expected: the invoice is `cancelled`. --control restarts bob without the restore.
"""

import hashlib
import os
import shutil

from network import Network, run_scenario, wait_until


def run_cancel(is_control):
    with Network(["alice", "hub", "bob"], tick_ms=1000) as network:
        network.start_nodes(*network.nodes)
        network.open_channel("alice", "hub")
        network.open_channel("hub", "bob")
        network.wait_for_channels(*network.nodes)
        text, payment_hash = network.create_invoice(
            "bob", 10**6, payment_hash=hashlib.sha256(os.urandom(32)).hexdigest()
        )
        assert network.call_api("alice", "payments?wait=false", {"invoice": text, "idempotency_key": "key"})
        wait_until(lambda: network.get_invoice("bob", payment_hash)["status"] == "accepted", 15, "bob accepts")
        network.run_command("bob", "backup", "after-acceptance")
        network.kill_process("bob")
        if not is_control:
            shutil.rmtree(network.directory / "bob/data")
            network.run_command("bob", "restore", "after-acceptance")
        network.start_nodes("bob")
        network.wait_for_channels("bob")
        assert network.get_invoice("bob", payment_hash)["status"] == "accepted"
        http_status, _ = network.send_request("bob", f"invoices/{payment_hash}/cancel", {})
        wait_until(lambda: network.call_api("alice", "payments/key")["status"] == "failed", 15, "the payment fails")
        wait_until(lambda: network.get_invoice("bob", payment_hash)["status"] == "cancelled", 3)
        status = network.get_invoice("bob", payment_hash)["status"]
        print(f"cancel has HTTP status {http_status}, and the invoice is {status}")
        return status != "cancelled"


run_scenario(run_cancel)
