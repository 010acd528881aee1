"""A `failure_reason` must be true. `unreadable_failure` means that a node corrupted a packet.

alice - bob. alice has 200 held payments and hangs. bob cancels them, and alice is killed and restarted.
--control uses 100 payments.
"""

import argparse
import asyncio
import collections
import signal

from network import Network, run_scenario, wait_until


async def run_restart(network):
    await network.open_channels([("alice", "bob", 10**9)])
    requests = [{"amount_msat": 1000, "hold": {"duration_ms": 60_000, "action": "wait"}}] * (
        100 if ARGUMENTS.control else 200
    )
    invoices = await network.post("bob", "/v1/invoices/batch", {"requests": requests})
    for invoice in invoices:
        await network.post("alice", "/v1/payments?wait=false", {"invoice": invoice["invoice"]})
    await network.wait_for_invoice("bob", invoices[-1]["fields"]["payment_hash"], ["accepted"])
    network.send_signal("alice", signal.SIGSTOP)
    await asyncio.gather(
        *(network.post("bob", f"/v1/invoices/{invoice['fields']['payment_hash']}/cancel") for invoice in invoices)
    )
    network.kill_process("alice")
    network.start_process("alice")

    async def are_payments_finished():
        return (await network.get("alice", "/v1/getinfo") or {}).get("pending_payment_count") == 0

    await wait_until(are_payments_finished, 60, "alice's results")
    reasons = collections.Counter(
        payment["failure_reason"] for payment in await network.list_items("alice", "/v1/payments")
    )
    print(dict(reasons))
    return set(reasons) != {"payment_rejected"}


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--control", action="store_true")
ARGUMENTS = parser.parse_args()
run_scenario(Network(["alice", "bob"], tick_ms=200), run_restart)
