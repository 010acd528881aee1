"""A swap's provider that has lost the incoming invoice pays the outgoing leg alone.

The provider accepts the incoming leg, and is restored from a backup that precedes its invoice. That leg fails.
The application then pays the outgoing leg without max_expiry_tick, and the payee settles it.
Expected: the provider does not lose the amount. --control takes the backup after the acceptance.
"""

import hashlib
import os
import shutil
import time

from network import Network, run_scenario, wait_until

AMOUNT_MSAT = 10**9


def run_swap(is_control):
    with Network(["payer", "provider", "payee"], tick_ms=50) as network:
        network.start_nodes(*network.nodes)
        network.open_channel("payer", "provider")
        network.open_channel("provider", "payee")
        network.wait_for_channels(*network.nodes)
        initial_funds, preimage = network.get_funds("provider"), os.urandom(32)
        payment_hash = hashlib.sha256(preimage).hexdigest()
        network.run_command("provider", "backup", "before-invoice")
        incoming, outgoing = (
            network.create_invoice(name, AMOUNT_MSAT, payment_hash=payment_hash)[0] for name in ("provider", "payee")
        )
        expiry_tick = network.get_tick() + 300
        assert network.call_api(
            "payer", "payments?wait=false", {"invoice": incoming, "idempotency_key": "key", "expiry_tick": expiry_tick}
        )
        wait_until(
            lambda: network.get_invoice("provider", payment_hash)["status"] == "accepted", 10, "the provider accepts"
        )
        time.sleep(1.5)  # A ping acknowledges the add.
        network.run_command("provider", "backup", "after-acceptance")
        network.kill_process("provider")
        shutil.rmtree(network.directory / "provider/data")
        network.run_command("provider", "restore", "after-acceptance" if is_control else "before-invoice")
        network.start_nodes("provider")
        network.wait_for_channels("provider")
        wait_until(
            lambda: network.call_api("payer", "payments/key")["status"] == "failed", 60, "the incoming leg fails"
        )
        status, response = network.send_request("provider", "payments?wait=false", {"invoice": outgoing})
        print(f"the outgoing leg: HTTP status {status}, {response.get('message') or response.get('status')}")
        wait_until(lambda: network.get_invoice("payee", payment_hash)["status"] == "accepted", 3)
        network.call_api("payee", f"invoices/{payment_hash}/settle", {"preimage": preimage.hex()})
        wait_until(lambda: network.get_invoice("payee", payment_hash)["status"] == "settled", 5)
        loss_msat = initial_funds - network.get_funds("provider")
        invoice_status = network.get_invoice("payee", payment_hash)["status"]
        print(f"the payee's invoice is {invoice_status}; the provider has lost {loss_msat} msat")
        return invoice_status == "settled" and loss_msat > AMOUNT_MSAT // 2


run_scenario(run_swap)
