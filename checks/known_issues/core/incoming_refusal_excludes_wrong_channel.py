"""A refusal that concerns a forwarder's incoming channel makes the sender exclude the healthy outgoing channel.

1. alice has two channels to hub, and hub has one to bob. All processes run throughout.
2. A hold is pending on the channel that alice prefers, and hub starts a cooperative close of that channel.
3. A second hold enters and the first is settled, so the closing channel refuses new HTLCs for 5 s.
4. alice makes five payments. Each should be retried on her other channel, which is open and idle.

--peer-limit uses alice - {relay1, relay2} - hub - bob and no close. hub limits the cheaper relay1 to one incoming HTLC,
which a hold uses.
--control applies the close, or the limit, at the other end of the same channel.
"""

import argparse
import asyncio
import collections

from network import Network, SetupError, run_scenario

PAYMENT_COUNT = 5


async def start_hold(network: Network) -> str:
    """Return the payment hash of a hold that bob has accepted from alice."""
    invoice = await network.post(
        "bob", "/v1/invoices", {"amount_msat": 1_000_000, "hold": {"duration_ms": 0, "action": "wait"}}
    )
    await network.post("alice", "/v1/payments?wait=false", {"invoice": invoice["invoice"]})
    await network.wait_for_invoice("bob", invoice["fields"]["payment_hash"], ["accepted"])
    return invoice["fields"]["payment_hash"]


async def require_holds(network: Network, scid: int, expected_count: int) -> None:
    htlc_count = sum(htlc["scid"] == scid for htlc in await network.get("hub", "/v1/htlcs"))
    if htlc_count != expected_count:
        raise SetupError(f"channel {scid} has {htlc_count} HTLCs, expected {expected_count}")


async def start_close(network: Network) -> None:
    scid, _, _ = await network.open_channels(
        [("alice", "hub", 10**10), ("alice", "hub", 10**8), ("hub", "bob", 10**10)]
    )
    first_hash = await start_hold(network)
    await network.post("alice" if ARGUMENTS.control else "hub", f"/v1/channels/{scid}/close")
    await start_hold(network)
    await require_holds(network, scid, 2)
    await network.post("bob", f"/v1/invoices/{first_hash}/settle")
    await network.wait_for_invoice("bob", first_hash, ["settled"])
    await asyncio.sleep(0.5)


async def set_peer_limit(network: Network) -> None:
    pairs = [("relay1", "hub"), ("relay2", "hub"), ("alice", "relay1"), ("alice", "relay2"), ("hub", "bob")]
    scid, *_ = await network.open_channels([(*pair, 10**10) for pair in pairs])
    await network.post("relay2", "/v1/chanpolicy", {"base_fee_msat": 2000})
    await asyncio.sleep(5)
    await start_hold(network)
    await require_holds(network, scid, 1)
    alias, peer, field = (
        ("relay1", "hub", "max_outgoing_htlc_count")
        if ARGUMENTS.control
        else ("hub", "relay1", "max_incoming_htlc_count")
    )
    await network.post(alias, f"/v1/peers/{network.node_ids[peer]}/limits", {field: 1})


async def run_payments(network: Network) -> bool:
    await (set_peer_limit if ARGUMENTS.peer_limit else start_close)(network)
    results: collections.Counter[tuple] = collections.Counter()
    for _ in range(PAYMENT_COUNT):
        invoice = await network.post("bob", "/v1/invoices", {"amount_msat": 1_000_000})
        payment = await network.post("alice", "/v1/payments", {"invoice": invoice["invoice"]})
        results[payment["status"], payment["failure_reason"], payment["route_limit"], payment["attempt_count"]] += 1
    print("payments by (status, failure_reason, route_limit, attempt_count):", dict(results))
    return any(status != "settled" for status, *_ in results)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--control", action="store_true")
parser.add_argument("--peer-limit", action="store_true")
ARGUMENTS = parser.parse_args()
run_scenario(
    Network(["alice", "hub", "bob", *(["relay1", "relay2"] if ARGUMENTS.peer_limit else [])], tick_ms=200), run_payments
)
