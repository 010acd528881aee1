"""An attempt that expires at a silent peer is not retried, although a healthy route and seven attempts remain.

1. alice - {hub1, hub2} - bob, and hub1 is cheaper.
2. The link between hub1 and bob stalls, and alice pays bob. bob never sees that attempt.
3. At its expiry, alice should retry through hub2.

--plain-lock stalls the link between alice and hub1, and pays an invoice that was made from a payment_hash.
--control stalls the link between alice and hub1, and pays an ordinary invoice.
"""

import argparse
import hashlib
import os

from network import Network, SetupError, run_scenario, wait_until


async def run_payment(network: Network) -> bool:
    await network.open_channels(
        [("alice", "hub1", 10**10), ("hub1", "bob", 10**10), ("alice", "hub2", 10**8), ("hub2", "bob", 10**8)]
    )
    preimage = os.urandom(32)
    is_plain = ARGUMENTS.plain_lock and not ARGUMENTS.control
    fields = {"payment_hash": hashlib.sha256(preimage).hexdigest()} if is_plain else {}
    invoice = await network.post("bob", "/v1/invoices", {"amount_msat": 2_000_000, **fields})
    invoice_path = f"/v1/invoices/{invoice['fields']['payment_hash']}"
    network.cut_link("hub1", "alice" if ARGUMENTS.control or ARGUMENTS.plain_lock else "bob", "stall")
    await network.post("alice", "/v1/payments?wait=false", {"invoice": invoice["invoice"], "idempotency_key": "first"})

    async def find_result() -> dict | None:
        if is_plain and (await network.get("bob", invoice_path))["status"] == "accepted":
            await network.post("bob", f"{invoice_path}/settle", {"preimage": preimage.hex()})
        payment = await network.get("alice", "/v1/payments/first")
        return payment if payment["status"] != "pending" else None

    payment = await wait_until(find_result, 90, "the payment's result")
    invoice_status = (await network.get("bob", invoice_path))["status"]
    print(
        f"the payment is {payment['status']} ({payment['failure_reason']}) after {payment['attempt_count']} attempts; the invoice is {invoice_status}"
    )
    if payment["status"] == "settled" and payment["attempt_count"] == 1:
        raise SetupError("the first attempt avoided the stalled link")
    return payment["status"] != "settled"


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--control", action="store_true")
parser.add_argument("--plain-lock", action="store_true")
ARGUMENTS = parser.parse_args()
run_scenario(Network(["alice", "hub1", "hub2", "bob"], tick_ms=100), run_payment)
