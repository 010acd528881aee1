"""Check that each payment in parts is paid in full and once, or not at all."""

from collections.abc import Iterator

from part_phases import RESTORED_NODES
from record import Record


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


def count_part_events(record: Record) -> dict[str, int]:
    settled = [entry for entry in record.entries["large_payment"] if entry["payment"]["status"] == "settled"]
    payments = [entry["payment"] for entry in settled]
    return {
        **{
            f"payments settled in parts in {name}": len(record.filter_by_interval(name, settled))
            for name in ("process_faults", "restores", "force_closes")
        },
        "of those, over several routes": sum(
            len({tuple(route["scids"]) for route in payment["routes"]}) > 1 for payment in payments
        ),
        "of those, after a failed attempt": sum(payment["attempt_count"] > 1 for payment in payments),
        "failed payments": len(record.entries["large_payment"]) - len(settled),
    }
