"""A failed forward has no row while its sender stays down, so `feereport` omits an upfront fee that the totals count.

alice -> hub -> bob, and bob holds the payment. hub restarts cleanly, alice stops, and bob cancels. hub force-closes
alice's channel, and has no pending HTLC after the payout.

--control         leaves the restart out.
--sender-returns  is a second control: alice starts after the payout.
--plain-lock      uses an invoice that is made from a payment_hash.
"""

import os
import sys

from network import Network, run_scenario, wait_until


def run_forward(is_control):
    names = ["alice", "hub", "bob"]
    with Network(names, tick_ms=100, dispute_window_ticks=100) as network:
        network.start_nodes(*names)
        scid = network.open_channel("alice", "hub")
        network.open_channel("hub", "bob")
        network.wait_for_channels(*names)
        fields = {"payment_hash": os.urandom(32).hex()} if "--plain-lock" in sys.argv else {}
        invoice, payment_hash = network.create_invoice(
            "bob", 10**9, hold={"duration_ms": 1000, "action": "wait"}, **fields
        )
        network.call_api("alice", "payments?wait=false", {"invoice": invoice, "idempotency_key": "payment"})
        wait_until(
            lambda: network.get_invoice("bob", payment_hash).get("status") == "accepted", 15, "bob accepts the payment"
        )
        if not is_control:
            network.stop_process("hub")
            network.start_nodes("hub")
            wait_until(
                lambda: network.call_api("hub", "getinfo").get("active_channel_count") == 2, 20, "hub reconnects"
            )
        network.stop_process("alice")
        wait_until(lambda: network.call_api("bob", f"invoices/{payment_hash}/cancel", {}), 10, "bob cancels")
        wait_until(
            lambda: network.send_request("hub", f"channels/{scid}/close", {"force": True})[0] == 200,
            10,
            "hub force-closes",
        )
        wait_until(lambda: network.get_channel("hub", scid).get("state") == "closed", 60, "the ledger pays out")
        if "--sender-returns" in sys.argv:
            network.start_nodes("alice")
            wait_until(
                lambda: network.call_api("alice", "payments/payment").get("status") == "failed", 60, "the payment fails"
            )
        wait_until(lambda: network.call_api("hub", "getinfo").get("pending_htlc_count") == 0, 90, "hub's HTLCs end")
        rows = wait_until(lambda: network.call_api("hub", "forwards").get("items"), 30) or []
        info = network.call_api("hub", "getinfo")
        totals = {key: value for key, value in info["totals"].items() if "forward" in key or "earned" in key}
        print(f"tick {info['tick']}, pending_htlc_count {info['pending_htlc_count']}, totals {totals}")
        print("rows:", rows)
        print("feereport:", network.call_api("hub", "fees")["total"])
        return len(rows) != 1


run_scenario(run_forward)
