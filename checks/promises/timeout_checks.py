"""Check deadlines and the cost of a timeout. Each check yields one message per violation."""

import math
from collections.abc import Iterator

from record import Record
from recorder import JsonObject
from topology import EXPIRY_DELTA_TICKS, LONG_EXPIRY_TICKS


def check_acknowledged_payments(record: Record) -> Iterator[str]:
    yield from check_resolution(record)
    yield from check_deadlines(record)
    yield from check_hold_survival(record)
    yield from check_expected_statuses(record)


def check_expected_statuses(record: Record) -> Iterator[str]:
    for expectation in record.entries["expectation"]:
        for checkpoint in record.checkpoints.values():
            status = checkpoint.get_payment(expectation)["status"]
            if checkpoint.time > expectation["time"] and status != expectation["status"]:
                yield f"{checkpoint.name}: {expectation['key']} is {status}, expected {expectation['status']}"


def may_await_late_settle(record: Record, intent: JsonObject) -> bool:
    """Return whether a disk loss on the route can keep the notice from the HTLC of a revealed preimage.

    It must precede the first checkpoint after `intent`, at which no HTLC is pending.
    """
    end_time = min(checkpoint.time for checkpoint in record.checkpoints.values() if checkpoint.time > intent["time"])
    times = [time for node in intent["route"] for time in record.get_disk_fault_times(node)]
    return record.may_have_lapsed(intent) and any(intent["time"] < time < end_time for time in times)


def check_resolution(record: Record) -> Iterator[str]:
    for checkpoint in record.checkpoints.values():
        for intent in checkpoint.intents:
            if checkpoint.get_payment(intent)["status"] == "pending":
                yield f"{checkpoint.name}: {intent['key']} is still pending"
            status = checkpoint.invoices.get(intent["payment_hash"], {}).get("status")
            if status == "accepted" and not may_await_late_settle(record, intent):
                yield f"{checkpoint.name}: the invoice of {intent['key']} is still accepted"


def check_deadlines(record: Record) -> Iterator[str]:
    """Require a result before the first hop's expiry, unless a fault delayed it.

    After each fault that starts before the deadline, every hop gets one more expiry delta to deliver the result.
    """
    outages = []
    for fault in record.entries["fault"]:
        ends = (end for end in record.entries["fault_end"] if end["daemon"] == fault["daemon"])
        end_time = min((end["time"] for end in ends if end["time"] > fault["time"]), default=math.inf)
        if record.intents and end_time > record.intents[0]["time"]:
            outages.append((record.get_tick_bounds(fault["time"])[0], record.get_tick_bounds(end_time)[1]))
    for intent in record.intents:
        results = [item for item in record.payment_requests[intent["key"]] if item["response"]["status"] != "pending"]
        if not results:
            continue
        route_delta_ticks = EXPIRY_DELTA_TICKS * (len(intent["route"]) - 2)
        deadline_tick = intent["expiry_tick"] + route_delta_ticks
        for start_tick, end_tick in outages:
            if start_tick <= deadline_tick:
                deadline_tick = max(deadline_tick, end_tick + route_delta_ticks)
        tick = record.get_tick_bounds(results[0]["time"])[0]
        if tick >= deadline_tick:
            yield f"{intent['key']} was resolved at tick {tick} or later, not before its deadline {deadline_tick}"
    if checkpoint := record.checkpoints.get("limits"):
        for node, info in checkpoint.node_info.items():
            if count := info["totals"]["late_failure_count"]:
                yield f"late_failure_count of {node} is {count} before any fault"


def check_hold_survival(record: Record) -> Iterator[str]:
    """Require that an accepted hold settles if the receiver settles it in the first half of its lifetime."""
    for checkpoint in record.checkpoints.values():
        settle_times = {
            request["path"].split("/")[3]: request["time"]
            for request in record.entries["request"]
            if request["path"].endswith("/settle")
        }
        for intent in checkpoint.intents:
            payment_hash = intent["payment_hash"]
            if payment_hash not in settle_times:
                continue
            loss_times = record.get_disk_fault_times(intent["route"][-1])
            loss_ticks = (record.get_tick_bounds(time)[0] for time in loss_times if time > intent["time"])
            if any(tick < intent["expiry_tick"] for tick in loss_ticks):
                continue  # The receiver may have lost the invoice, or the request to settle it.
            statuses = {request["response"]["status"] for request in record.invoice_requests[payment_hash]}
            remaining_ticks = intent["expiry_tick"] - record.get_tick_bounds(settle_times[payment_hash])[1]
            if "accepted" in statuses and remaining_ticks > LONG_EXPIRY_TICKS / 2 and not checkpoint.is_settled(intent):
                yield f"{checkpoint.name}: accepted hold {intent['key']} was lost {remaining_ticks} ticks before expiry"


def check_free_timeouts(record: Record) -> Iterator[str]:
    if "limits" in record.checkpoints:
        before, after = (record.checkpoints[name].ledger_status["transaction_counts"] for name in ("jamming", "limits"))
        if before != after:
            yield f"transaction_counts changed from {before} to {after} during a phase without settles"
    for checkpoint in record.checkpoints.values():
        if checkpoint.name == "force_close":
            continue
        for name in ("force_close", "cooperative_close"):
            if count := checkpoint.ledger_status["transaction_counts"][name]:
                yield f"{checkpoint.name}: the ledger has {count} {name} transactions, expected 0"
        for (node, peer), channel in checkpoint.channels.items():
            if channel["state"] != "open":
                yield f"{checkpoint.name}: the channel of {node} with {peer} is {channel['state']}"
