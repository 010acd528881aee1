"""Check that each payment in parts is paid in full and once, or not at all."""

import itertools
from collections import Counter
from collections.abc import Iterator

from part_phases import RESTORED_NODES
from record import Record
from topology import BASE_FEE_MSAT, CAPACITY_MSAT, CHANNELS, FEE_RATE_PPM, GENESIS_BALANCE_MSAT

# Bounds the fees of a payment whose routes are unknown: 16 parts over three forwarders.
MAX_FEE_MSAT = 100_000
# Each run has a few payments with an unknown outcome. Many more would make some sum of them match any amount.
MAX_UNKNOWN_COUNT = 8


def check_part_results(record: Record) -> Iterator[str]:
    """Compare each result that a sender has reported with the final status of its invoice."""
    states = record.entries["final_state"]
    statuses = {invoice["payment_hash"]: invoice["status"] for state in states for invoice in state["invoices"]}
    for entry in record.entries["large_payment"]:
        payment = entry["payment"]
        status = statuses.get(payment["payment_hash"], "absent")
        expected = {"settled": ["settled"], "failed": ["open", "cancelled"]}.get(payment["status"], [])
        is_unknown = not expected or status in ("absent", "outcome_unknown")
        if states and status not in expected and not (is_unknown and entry["sender"] in RESTORED_NODES):
            yield f"payment {payment['idempotency_key']} is {payment['status']}, and its invoice is {status}"


def check_part_sums(record: Record) -> Iterator[str]:
    for entry in record.entries["large_payment"]:
        payment = entry["payment"]
        for name in ("amount_msat", "success_fee_msat") if payment["status"] == "settled" else ():
            if sum(route[name] for route in payment["routes"]) != payment[name]:
                yield f"the routes of payment {payment['idempotency_key']} do not sum to its {name}"
        if len(payment["routes"]) > entry["max_parts"]:
            yield f"payment {payment['idempotency_key']} exceeds max_parts {entry['max_parts']}"


def check_part_totals(record: Record) -> Iterator[str]:
    """A part that is paid alone, or twice, would add to the totals of a node and to none of its results."""
    for state in (state for state in record.entries["final_state"] if state["node"] not in RESTORED_NODES):
        for name, results in (("received_msat", state["invoices"]), ("sent_msat", state["payments"])):
            settled = (result.get("fields", result) for result in results if result["status"] == "settled")
            if state["totals"][name] != (expected_msat := sum(result["amount_msat"] for result in settled)):
                yield f"{name} of {state['node']} is {state['totals'][name]}, expected {expected_msat}"
        if state["totals"]["surplus_msat"]:
            yield f"{state['node']} has a surplus of {state['totals']['surplus_msat']} msat"


def compute_known_gains(record: Record) -> Counter[str]:
    """Return what the pushes and the settled payments give each node, with the policies' success fees."""
    peers = {
        (sample["node"], channel["scid"]): record.aliases[channel["peer"]]
        for sample in record.channel_samples
        for channel in sample["response"]
    }
    gains_msat: Counter[str] = Counter()
    pushes = [(entry["opener"], entry["peer"], entry["push_msat"]) for entry in record.entries["bypass_channel"]]
    for opener, peer, push_msat in pushes + [(*channel, CAPACITY_MSAT // 2) for channel in CHANNELS]:
        gains_msat.update({opener: -push_msat, peer: push_msat})
    for intent in record.intents:  # They have tested the routes.
        if record.payment_requests[intent["key"]][-1]["response"]["status"] == "settled":
            for hop in record.hops[intent["key"]]:
                gains_msat.update({hop.payer: -hop.amount_msat, hop.payee: hop.amount_msat})
    for entry in record.entries["large_payment"]:
        for route in entry["payment"]["routes"] if entry["payment"]["status"] == "settled" else ():
            nodes, amount_msat = [entry["sender"]], route["amount_msat"]
            for scid in route["scids"]:
                nodes.append(peers[nodes[-1], scid])
            gains_msat[entry["receiver"]] += amount_msat
            for node in nodes[-2:0:-1]:
                fee_msat = BASE_FEE_MSAT.get(node, 1000) + amount_msat * FEE_RATE_PPM // 10**6
                gains_msat[node] += fee_msat
                amount_msat += fee_msat
            gains_msat[entry["sender"]] -= amount_msat
    return gains_msat


def list_unknown_amounts(record: Record) -> list[tuple[str, str, int]]:
    """Return the sender, the receiver and the amount of each payment whose outcome no response has."""
    entries = [{**entry, **entry["payment"]} for entry in record.entries["large_payment"]]
    unknown = [entry for entry in entries if entry["status"] not in ("settled", "failed")]
    return [
        (item["sender"], item["receiver"], item["amount_msat"]) for item in unknown + record.entries["refused_payment"]
    ]


def compute_fee_tolerance(record: Record) -> int:
    """A prepayment is an upfront fee, and lowers a success fee by less than twice as much."""
    upfront_msat: int = sum(entry["payment"]["upfront_fee_msat"] for entry in record.entries["large_payment"])
    return 2 * upfront_msat + MAX_FEE_MSAT * len(list_unknown_amounts(record))


def check_final_funds(record: Record) -> Iterator[str]:
    """Require that whole payments explain every final ledger account, those of forwarders and restored nodes included."""
    if not record.entries["end"]:
        return
    unknown, tolerance_msat = list_unknown_amounts(record), compute_fee_tolerance(record)
    if len(unknown) > MAX_UNKNOWN_COUNT or any(sender not in RESTORED_NODES for sender, _, _ in unknown):
        yield f"these payments have no result: {unknown}"
        return
    gains_msat = compute_known_gains(record)
    errors_msat = {
        node: account["balance_msat"] + account["fee_paid_msat"] - GENESIS_BALANCE_MSAT - gains_msat[node]
        for node, account in record.accounts.items()
    }
    for choices in itertools.product((0, 1), repeat=len(unknown)):
        remainders_msat = Counter(errors_msat)
        for sender, receiver, amount_msat in itertools.compress(unknown, choices):
            remainders_msat.update({sender: amount_msat, receiver: -amount_msat})
        if all(abs(remainder_msat) <= tolerance_msat for remainder_msat in remainders_msat.values()):
            return
    yield f"the accounts differ by {errors_msat}, beyond {tolerance_msat} msat of fees and any sum of {unknown}"


def count_part_events(record: Record) -> dict[str, int]:
    settled = [entry for entry in record.entries["large_payment"] if entry["payment"]["status"] == "settled"]
    payments = [entry["payment"] for entry in settled]
    split = [entry for entry in settled if len({route["scids"][0] for route in entry["payment"]["routes"]}) > 1]
    part_amounts_msat = [route["amount_msat"] for payment in payments for route in payment["routes"]]
    tolerance_msat = compute_fee_tolerance(record)
    return {
        **{
            f"payments settled over several first hops in {name}": len(record.filter_by_interval(name, split))
            for name in ("process_faults", "restores", "force_closes")
        },
        "settled parts that exceed the tolerance of `funds`, less those that do not": sum(
            1 if amount_msat > 2 * tolerance_msat else -1 for amount_msat in part_amounts_msat
        ),
        "payments settled after a failed attempt": sum(payment["attempt_count"] > 1 for payment in payments),
        "failed payments": len(record.entries["large_payment"]) - len(settled),
    }
