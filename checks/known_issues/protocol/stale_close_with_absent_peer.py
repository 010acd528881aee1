"""A forwarder loses its disk and force-closes, its peer misses the dispute window, and only one hop of a payment is paid.

alice - hub - bob. bob holds a payment. hub and one peer are killed. hub starts with an empty disk and force-closes that
peer's channel, and the peer returns after the payout and the expiry. Expected: hub's funds change only by fees.

absent-payee: bob settles before the kill, while alice is paused. --control keeps hub's disk.
absent-payer: the lock is plain, and bob settles after hub's restart. --control uses an attempt lock.
"""

import hashlib
import os
import shutil
import sys
import time

from network import Network, run_scenario, wait_until

AMOUNT_MSAT = 10**8


def run_close(is_control):
    absent_name = {"absent-payee": "bob", "absent-payer": "alice"}[sys.argv[1]]
    with Network(
        ["alice", "hub", "bob"], tick_ms=10, dispute_window_ticks=300, switch_settings="max_stall_ticks = 500"
    ) as network:
        network.start_nodes(*network.nodes)
        scids = {name: network.open_channel(name, "hub") for name in ("alice", "bob")}
        network.wait_for_channels(*network.nodes)
        initial_funds, preimage = network.get_funds("hub"), os.urandom(32)
        fields, settle_body = {"hold": {"duration_ms": 0, "action": "wait"}}, {}
        if absent_name == "alice" and not is_control:
            fields, settle_body = {"payment_hash": hashlib.sha256(preimage).hexdigest()}, {"preimage": preimage.hex()}
        text, payment_hash = network.create_invoice("bob", AMOUNT_MSAT, **fields)
        expiry_tick = network.get_tick() + 1000
        request = {"invoice": text, "idempotency_key": "key", "expiry_tick": expiry_tick}
        assert network.call_api("alice", "payments?wait=false", request)
        wait_until(lambda: network.get_invoice("bob", payment_hash)["status"] == "accepted", 5, "bob accepts")
        time.sleep(1.5)  # A ping acknowledges the add.
        if absent_name == "bob":
            network.set_paused("alice", True)
            assert network.call_api("bob", f"invoices/{payment_hash}/settle", settle_body)
            time.sleep(0.2)  # hub relays the fulfill, and bob does not register yet.
        network.kill_process(absent_name)
        network.kill_process("hub")
        if absent_name == "bob":
            network.set_paused("alice", False)
        if absent_name == "alice" or not is_control:
            shutil.rmtree(network.directory / "hub/data")
        network.start_nodes("hub")
        if absent_name == "alice":
            assert network.call_api("bob", f"invoices/{payment_hash}/settle", settle_body)
        assert network.call_api("hub", f"channels/{scids[absent_name]}/close", {"force": True}, 60)
        wait_until(lambda: network.get_channel("hub", scids[absent_name])["state"] == "closed", 60, "the payout")
        wait_until(lambda: network.get_tick() > expiry_tick + 100, 30, "the expiry")
        network.start_nodes(absent_name)
        time.sleep(3)
        is_balanced = wait_until(lambda: abs(network.get_funds("hub") - initial_funds) < AMOUNT_MSAT // 2, 7, None, 1)
        payment_status = network.call_api("alice", "payments/key")["status"]
        invoice_status = network.get_invoice("bob", payment_hash)["status"]
        change_msat = network.get_funds("hub") - initial_funds
        print(f"the payment is {payment_status}, the invoice is {invoice_status}, hub has {change_msat:+} msat")
        return not is_balanced


run_scenario(run_close)
