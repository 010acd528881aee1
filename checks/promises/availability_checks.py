"""Check the scenario `availability`. Each check yields one message per violation."""

from collections.abc import Iterator
from statistics import median_high

from availability_phases import LEDGER_OUTAGE_SECONDS, RESTART_ACTIONS
from faults import PROCESS_ACTIONS
from record import Record

MAX_MEDIAN_RESTART_MS = 1000
# A payment that waited for the ledger's return would often take longer.
MAX_PAYMENT_MS = 1000 * LEDGER_OUTAGE_SECONDS // 3


def list_restart_durations(record: Record, action: str) -> list[int]:
    return sorted(entry["duration_ms"] for entry in record.entries["restart"] if entry["action"] == action)


def check_restart_times(record: Record) -> Iterator[str]:
    for action in RESTART_ACTIONS:
        durations_ms = list_restart_durations(record, action)
        if durations_ms and median_high(durations_ms) > MAX_MEDIAN_RESTART_MS:
            yield f"the median restart after {action} exceeds {MAX_MEDIAN_RESTART_MS} ms: {durations_ms}"


def check_ledger_outages(record: Record) -> Iterator[str]:
    if checkpoint := record.checkpoints.get("ledger_outages"):
        for intent in record.filter_by_interval("ledger_outages", record.intents):
            payment, prefix = checkpoint.get_payment(intent), f"{intent['key']} from {intent['time']:.3f} s"
            if payment["status"] != "settled":
                yield f"{prefix} is {payment['status']}: {payment.get('failure_reason')}"
            elif (duration_ms := payment["resolved_at_ms"] - payment["created_at_ms"]) > MAX_PAYMENT_MS:
                yield f"{prefix} took {duration_ms} ms, expected at most {MAX_PAYMENT_MS}"


def count_availability_events(record: Record) -> dict[str, int]:
    counts = {"requests": len(record.entries["request"])}
    if "ledger_outages" in record.checkpoints:
        for action in PROCESS_ACTIONS:
            counts[f"payments in ledger_{action}"] = len(record.filter_by_interval(f"ledger_{action}", record.intents))
    if "restarts" in record.checkpoints:
        for action in RESTART_ACTIONS:
            durations_ms = list_restart_durations(record, action)
            counts[f"restarts after {action}, in ms: {durations_ms}"] = len(durations_ms)
    return counts
