"""Unrelated payments make a sender use all its attempts on a draining forwarder at once, instead of every 700 ms.

1. alice - hub - bob. carol has no channel.
2. hub drains for 2.5 s, which is within the 4.9 s that eight attempts should cover, and alice pays bob.
3. Meanwhile alice also tries ten payments a second to carol. Each has no route, and so requests a ledger heartbeat.

--control omits the payments to carol.
"""

import argparse
import asyncio

from network import Network, run_scenario

DRAIN_SECONDS = 2.5
PAYMENT_INTERVAL_SECONDS = 0.1


async def run_drain(network: Network) -> bool:
    await network.open_channels([("alice", "hub", 10**9), ("hub", "bob", 10**9)])
    invoice = await network.post("bob", "/v1/invoices", {"amount_msat": 10_000})
    unroutable_invoices = await network.post(
        "carol", "/v1/invoices/batch", {"requests": [{"amount_msat": 10_000}] * 20}
    )

    async def pay_unroutable_invoices() -> None:
        for other_invoice in () if ARGUMENTS.control else unroutable_invoices:
            await network.post("alice", "/v1/payments?wait=false", {"invoice": other_invoice["invoice"]})
            await asyncio.sleep(PAYMENT_INTERVAL_SECONDS)

    async def resume_hub() -> None:
        await asyncio.sleep(DRAIN_SECONDS)
        await network.post("hub", "/v1/drain", {"is_draining": False})

    await network.post("hub", "/v1/drain", {"is_draining": True})
    payment, *_ = await asyncio.gather(
        network.post("alice", "/v1/payments", {"invoice": invoice["invoice"]}), pay_unroutable_invoices(), resume_hub()
    )
    duration_ms = payment["resolved_at_ms"] - payment["created_at_ms"]
    print(
        f"the payment is {payment['status']} ({payment['failure_reason']}) after {payment['attempt_count']} attempts in {duration_ms} ms"
    )
    return payment["status"] != "settled"


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--control", action="store_true")
ARGUMENTS = parser.parse_args()
run_scenario(Network(["alice", "hub", "bob", "carol"], tick_ms=200), run_drain)
