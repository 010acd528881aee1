"""A payment that was reported `failed` becomes `settled` after a restore and a force-close, and is not refunded.

Two payers pay one invoice with a plain lock. The second is refused and reports `failed`. Its backup precedes the
release. The receiver registers the lock for the first payer and goes down. The second payer restores its backup and
force-closes, and the receiver misses the dispute window. The receiver then returns with its data.

--control lets the receiver return within the dispute window.
"""

import hashlib
import os
import shutil
import time

from network import Network, run_scenario, wait_until

AMOUNT_MSAT = 10**9


def run_close(is_control):
    names = ["first", "second", "receiver"]
    with Network(names, tick_ms=10, switch_settings="peer_timeout_ms = 10000") as network:
        network.start_nodes(*names)
        network.open_channel("first", "receiver")
        scid = network.open_channel("second", "receiver")
        network.wait_for_channels(*names)
        initial_funds = {name: network.get_funds(name) for name in names}
        preimage = os.urandom(32)
        text, payment_hash = network.create_invoice(
            "receiver", AMOUNT_MSAT, payment_hash=hashlib.sha256(preimage).hexdigest()
        )
        request = {"invoice": text, "idempotency_key": "key", "expiry_tick": network.get_tick() + 1500}
        network.call_api("first", "payments?wait=false", request)
        wait_until(
            lambda: network.get_invoice("receiver", payment_hash)["status"] == "accepted",
            10,
            "the receiver accepts the first payer",
        )
        network.set_paused("receiver", True)
        network.call_api("second", "payments?wait=false", request)
        wait_until(
            lambda: network.call_api("second", "getinfo")["pending_htlc_count"] == 1,
            5,
            "the second payer adds its HTLC",
        )
        network.run_command("second", "backup", "backup0")
        network.set_paused("receiver", False)
        payment = network.call_api("second", "payments/key?wait=true")
        print(f"the second payment: {payment['status']}, {payment['failure_reason']}")
        assert payment["status"] == "failed"
        network.set_paused("first", True)
        network.call_api("receiver", f"invoices/{payment_hash}/settle", {"preimage": preimage.hex()})
        wait_until(
            lambda: network.get_invoice("receiver", payment_hash)["status"] == "settled", 15, "the receiver registers"
        )
        network.set_paused("first", False)
        time.sleep(1)
        network.stop_process("receiver")
        network.kill_process("second")
        shutil.rmtree(network.directory / "second/data")
        network.run_command("second", "restore", "backup0")
        network.start_nodes("second")
        network.call_api("second", f"channels/{scid}/close", {"force": True})
        if is_control:
            time.sleep(8)
            network.start_nodes("receiver")
        wait_until(lambda: network.get_channel("second", scid)["state"] == "closed", 120, "the ledger pays out", 0.5)
        if not is_control:
            network.start_nodes("receiver")
        time.sleep(15)
        payment = network.call_api("second", "payments/key")
        changes = {name: network.get_funds(name) - initial_funds[name] for name in names}
        print(
            f"the second payment: {payment['status']}, {payment['failure_reason']}. Change of funds in msat: {changes}"
        )
        return payment["status"] == "settled" or changes["second"] <= -AMOUNT_MSAT


run_scenario(run_close)
