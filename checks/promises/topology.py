"""The test network's nodes, channels and fees. It is a tree, so each pair of nodes has exactly one route."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

LEDGER = "ledger"
HOST_DAEMON = "host"
STANDBY_HOST_DAEMON = "standby-host"
TRUNKS = "trunks"
# With --trunks. Each two daemons have a trunk, mallory and sink share a daemon with their peers, and bob has none.
NODES_BY_HOST_DAEMON = {
    HOST_DAEMON: ("alice", "hub2", "dave"),
    "second-host": ("mallory", "hub1", "carol"),
    "third-host": ("hub3", "sink"),
}
TRUNK_COUNT = 3
BASE_FEE_MSAT = {"hub1": 1000, "hub2": 1300, "hub3": 1700}
HUBS = tuple(BASE_FEE_MSAT)
NODES = ("alice", "bob", "mallory", *HUBS, "carol", "dave", "sink")
# The first node of each pair opens the channel and pushes half of the capacity.
CHANNELS = (
    ("alice", "hub1"),
    ("bob", "hub1"),
    ("mallory", "hub1"),
    ("hub1", "hub2"),
    ("hub2", "hub3"),
    ("carol", "hub3"),
    ("dave", "hub3"),
    ("sink", "hub3"),
)
FORCE_CLOSED_CHANNEL = ("hub1", "hub2")
HONEST_PAIRS = (("alice", "carol"), ("bob", "dave"), ("alice", "dave"), ("carol", "bob"))
ATTACK_PAIRS = (("mallory", "sink"),)
GENESIS_BALANCE_MSAT = 2 * 10**12
CAPACITY_MSAT = 10**12
MAX_IN_FLIGHT_MSAT = 2 * 10**11
SLOT_COUNT = 483
FEE_RATE_PPM = 10
PREPAYMENT_DISCOUNT_DIVISOR = 10
TICK_MS = 100
EXPIRY_DELTA_TICKS = 20
ROUTE_DELTA_TICKS = EXPIRY_DELTA_TICKS * len(HUBS)
DISPUTE_WINDOW_TICKS = 300
# A whole route expires within 300 ticks, where the upfront fee does not depend on the current tick.
LONG_EXPIRY_TICKS = 200
# A reservation ends at most this long after the expiry of its first hop.
MAX_RESERVATION_MARGIN_TICKS = 512


@dataclass(frozen=True)
class Hop:
    """The amounts that one attempt moves from `payer` to `payee`, and the fees that `payee` keeps if it forwards."""

    payer: str
    payee: str
    amount_msat: int
    upfront_msat: int
    success_fee_msat: int
    upfront_fee_msat: int
    prepayment_msat: int = field(default=0, compare=False)
    voucher_msat: int = field(default=0, compare=False)


def find_route(sender: str, receiver: str, previous: str = "") -> list[str]:
    """Return the nodes from `sender` to `receiver` inclusive, or [] if the route would pass through `previous`."""
    if sender == receiver:
        return [sender]
    for first, second in CHANNELS:
        peer = {first: second, second: first}.get(sender)
        if peer and peer != previous and (suffix := find_route(peer, receiver, sender)):
            return [sender, *suffix]
    return []


def compute_hops(
    route: list[str],
    amount_msat: int,
    quotes: Mapping[str, int] | None = None,
    vouchers: Mapping[str, int] | None = None,
) -> list[Hop]:
    """Compute each hop's amounts from the configured policies, for a receiver that gets `amount_msat`.

    `quotes` has the minimum prepayment of each hub that is prepaid, and `vouchers` what each has kept of an earlier one.
    """
    hops = [Hop(route[-2], route[-1], amount_msat, 0, 0, 0)]
    upfront_msat = 0
    for index in range(len(route) - 2, 0, -1):
        success_fee_msat = BASE_FEE_MSAT[route[index]] + amount_msat * FEE_RATE_PPM // 10**6
        upfront_fee_msat = max(1, success_fee_msat // 100)
        half_msat = math.ceil(success_fee_msat / 2)
        voucher_msat = prepayment_msat = (vouchers or {}).get(route[index], 0)
        if quotes and route[index] in quotes:
            prepayment_msat = max(half_msat, quotes[route[index]], voucher_msat)
        upfront_fee_msat += prepayment_msat - voucher_msat
        discount_msat = min(half_msat, prepayment_msat) // PREPAYMENT_DISCOUNT_DIVISOR
        success_fee_msat = max(0, success_fee_msat - prepayment_msat - discount_msat)
        amount_msat += success_fee_msat
        upfront_msat += upfront_fee_msat
        fees_msat = (success_fee_msat, upfront_fee_msat, prepayment_msat - voucher_msat, voucher_msat)
        hops.append(Hop(route[index - 1], route[index], amount_msat, upfront_msat, *fees_msat))
    return hops[::-1]
