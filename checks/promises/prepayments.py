"""The amounts that an attempt can have once hubs have quoted prepayments."""

import itertools
from collections import defaultdict
from collections.abc import Iterable

from recorder import JsonObject
from topology import HUBS, Hop, compute_hops

QUOTING_RULES = ("prepayment_required", "long_hold_limit")


class Quotes:
    """The minimum prepayments that each hub has quoted for each next node. No other prepayment is allowed."""

    def __init__(self, requests: Iterable[JsonObject], aliases: dict[str, str], erased_nodes: set[str]) -> None:
        """Read the successful `requests`. The history of `erased_nodes` can lack quotes, which then have no minimum."""
        self.erased_nodes = erased_nodes
        self.minimums_msat: defaultdict[tuple[str, str], set[int]] = defaultdict(set)
        peers: dict[tuple[str, int], str] = {}
        for request in requests:
            node, path = request["node"], request["path"].partition("?")[0]
            if path == "/v1/channels" and request["body"] is None:
                peers.update({(node, item["scid"]): aliases.get(item["peer"], "") for item in request["response"]})
            elif path == "/v1/forwards":
                for forward in request["response"]["items"]:
                    refusal = forward["refusal"] if isinstance(forward["refusal"], dict) else {}
                    peer = peers.get((node, forward["outgoing_scid"]), "")
                    quotes = (refusal[rule] for rule in QUOTING_RULES if rule in refusal)
                    self.minimums_msat[node, peer].update(quote["min_prepayment_msat"] for quote in quotes)

    def list_variants(self, route: list[str], amount_msat: int) -> list[list[Hop]]:
        """Return the hops for each combination of quotes on `route`. The first has no prepayment."""
        options: list[list[dict[str, int]]] = []
        for hub, peer in itertools.pairwise(route[1:]):
            minimums_msat = self.minimums_msat[hub, peer] | ({0} if hub in self.erased_nodes & set(HUBS) else set())
            options.append([{}, *({hub: minimum_msat} for minimum_msat in sorted(minimums_msat))])
        variants = (
            tuple(compute_hops(route, amount_msat, {hub: value for quote in quotes for hub, value in quote.items()}))
            for quotes in itertools.product(*options)
        )
        return [list(hops) for hops in dict.fromkeys(variants)]


def find_variant(variants: list[list[Hop]], index: int, forward: JsonObject) -> list[Hop]:
    """Return the variant whose hop `index` has caused `forward`, or the one without prepayments if none has."""

    def is_match(hop: Hop) -> bool:
        fee_msat = hop.upfront_msat if forward["status"] == "local_failed" else hop.upfront_fee_msat
        return bool((hop.amount_msat, fee_msat) == (forward["amount_msat"], forward["upfront_fee_msat"]))

    return next((hops for hops in variants if is_match(hops[index])), variants[0])
