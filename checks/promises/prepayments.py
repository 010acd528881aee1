"""The amounts that an attempt can have once hubs have quoted prepayments, or kept one as a voucher."""

import itertools
from collections import Counter, defaultdict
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
        # The forwards that have not settled, by hub and amount.
        self.failed_forwards: defaultdict[tuple[str, int], list[JsonObject]] = defaultdict(list)
        peers: dict[tuple[str, int], str] = {}
        for request in requests:
            node, path = request["node"], request["path"].partition("?")[0]
            if path == "/v1/channels" and request["body"] is None:
                peers.update({(node, item["scid"]): aliases.get(item["peer"], "") for item in request["response"]})
            elif path == "/v1/forwards":
                for forward in request["response"]["items"]:
                    if forward["status"] != "settled":
                        self.failed_forwards[node, forward["amount_msat"]].append(forward)
                    refusal = forward["refusal"] if isinstance(forward["refusal"], dict) else {}
                    peer = peers.get((node, forward["outgoing_scid"]), "")
                    quotes = (refusal[rule] for rule in QUOTING_RULES if rule in refusal)
                    self.minimums_msat[node, peer].update(quote["min_prepayment_msat"] for quote in quotes)

    def list_variants(self, route: list[str], amount_msat: int) -> list[list[Hop]]:
        """Return the hops for each combination of quotes and vouchers on `route`. The first has no prepayment."""
        options: list[list[dict[str, int]]] = []
        for hub, peer in itertools.pairwise(route[1:]):
            minimums_msat = self.minimums_msat[hub, peer] | ({0} if hub in self.erased_nodes & set(HUBS) else set())
            options.append([{}, *({hub: minimum_msat} for minimum_msat in sorted(minimums_msat))])
        quote_sets = [merge_choices(quotes) for quotes in itertools.product(*options)]
        vouchers: dict[str, set[int]] = {hub: set() for hub in route[1:-1]}
        while True:
            choices = ([{}, *({hub: amount} for amount in sorted(amounts))] for hub, amounts in vouchers.items())
            variants = [
                compute_hops(route, amount_msat, quotes, merge_choices(voucher_choices))
                for voucher_choices in itertools.product(*choices)
                for quotes in quote_sets
            ]
            kept = {(hop.payee, hop.prepayment_msat) for hops in variants for hop in self._list_kept(hops)}
            if all(amount in vouchers[hub] for hub, amount in kept):
                return [list(hops) for hops in dict.fromkeys(map(tuple, variants))]
            for hub, amount in kept:
                vouchers[hub].add(amount)

    def _list_kept(self, hops: list[Hop]) -> Iterable[Hop]:
        """Yield the prepaid `hops` that have failed, by the payee's history, or by the payer's if that is erased."""
        for index, hop in enumerate(hops):
            observed = hops[index - 1] if index > 0 and hop.payee in self.erased_nodes else hop
            if hop.prepayment_msat > 0 and any(
                is_match(candidate, forward)
                for candidate in (hop, observed)
                for forward in self.failed_forwards.get((candidate.payee, candidate.amount_msat), [])
            ):
                yield hop


def merge_choices(choices: Iterable[dict[str, int]]) -> dict[str, int]:
    return {hub: value for choice in choices for hub, value in choice.items()}


def is_match(hop: Hop, forward: JsonObject) -> bool:
    fee_msat = hop.upfront_msat if forward["status"] == "local_failed" else hop.upfront_fee_msat
    return bool((hop.amount_msat, fee_msat) == (forward["amount_msat"], forward["upfront_fee_msat"]))


def has_funded_vouchers(attempts: Iterable[list[Hop]]) -> bool:
    """Return whether earlier `attempts` have prepaid each voucher, and no voucher is redeemed twice."""
    kept: Counter[tuple[str, int]] = Counter()
    for hop in itertools.chain.from_iterable(attempts):
        if hop.voucher_msat > 0 and kept[hop.payee, hop.voucher_msat] == 0:
            return False
        kept[hop.payee, hop.voucher_msat] -= 1
        kept[hop.payee, hop.voucher_msat + hop.prepayment_msat] += 1
    return True


def match_variants(
    variants: list[list[Hop]], histories: list[list[JsonObject]], fee_msat: int
) -> list[list[list[Hop]]]:
    """Return the variant of each forward in `histories`, which has one list for each hub, or the first if none matches.

    A forward does not show the upfront fee that it has passed on, so the next hub's forward decides among its variants.
    If the second hub has lost that, the sender's upfront fee `fee_msat` decides among those whose vouchers are funded.
    """
    matches: list[list[list[list[Hop]]]] = [[]]
    for index, forwards in reversed(list(enumerate(histories))):
        successors = iter(matches[0])
        hub_matches = []
        for forward in forwards:
            candidates = [hops for hops in variants if is_match(hops[index], forward)]
            next_candidates = [] if forward["status"] == "local_failed" else next(successors, [])
            hub_matches.append([hops for hops in candidates if hops in next_candidates] or candidates)
        matches.insert(0, hub_matches)
    has_lost_successor = len(histories) > 1 and len(histories[1]) < len(histories[0])
    for attempts in itertools.product(*matches[0]) if has_lost_successor else ():
        if sum(hops[0].upfront_msat for hops in attempts) == fee_msat and has_funded_vouchers(attempts):
            matches[0] = [[hops] for hops in attempts]
            break
    return [[(candidates or variants)[0] for candidates in hub_matches] for hub_matches in matches[:-1]]
