"""Check that an event stream, resumed from its cursors, is exact between gaps. Yields one message per violation."""

from collections import Counter
from collections.abc import Iterator

from durability_checks import FINAL_STATUSES
from record import Record
from recorder import JsonObject


def split_at_gaps(record: Record) -> list[list[JsonObject]]:
    """Return sequences of one node's events. Each begins with that node's first line or with a gap."""
    sequences: dict[str, list[list[JsonObject]]] = {}
    for event in record.entries["event"]:
        if event["type"] == "gap" or event["node"] not in sequences:
            sequences.setdefault(event["node"], []).append([event])
        elif event["type"] in ("payment", "invoice"):
            sequences[event["node"]][-1].append(event)
    return [events for node_sequences in sequences.values() for events in node_sequences]


def get_end_time(record: Record, events: list[JsonObject]) -> float:
    """Return a time up to which `events` must be complete: that of the newest intent that they mention."""
    intents = (record.intents_by_hash.get(event["data"]["payment_hash"]) for event in events[1:])
    return float(max((intent["time"] for intent in intents if intent), default=0))


def find_required_events(record: Record, events: list[JsonObject]) -> set[tuple[str, str, str]]:
    """Return (type, payment hash, status) of each result that responses place within the time span of `events`."""
    end_time = get_end_time(record, events)
    return {
        (event_type, intent["payment_hash"], request["response"]["status"])
        for intent in record.intents
        if intent["time"] > events[0]["time"]
        for event_type, requests in (
            ("payment", record.payment_requests[intent["key"]]),
            ("invoice", record.invoice_requests[intent["payment_hash"]]),
        )
        for request in requests
        if request["node"] == events[0]["node"] and request["time"] < end_time
        if request["response"]["status"] in ("accepted", *FINAL_STATUSES)
    }


def check_sequence(record: Record, events: list[JsonObject]) -> Iterator[str]:
    node = events[0]["node"]
    counts = Counter((event["type"], event["data"]["payment_hash"], event["data"]["status"]) for event in events[1:])
    for identity in find_required_events(record, events) - set(counts):
        yield f"{node} omitted the event {identity} without a gap"
    for identity, count in counts.items():
        if count > 1 and identity[2] in FINAL_STATUSES:
            yield f"{node} sent the event {identity} {count} times"
    for event in events[1:]:
        view = event["data"]
        intent = record.intents_by_hash.get(view["payment_hash"])
        checkpoint = next((item for item in record.checkpoints.values() if item.time > event["time"]), None)
        if intent and checkpoint and node not in checkpoint.nodes_with_data_loss and view["status"] in FINAL_STATUSES:
            is_payment = event["type"] == "payment"
            expected = checkpoint.get_payment(intent) if is_payment else checkpoint.invoices.get(view["payment_hash"])
            if view != expected:
                yield f"{node} sent the event {view}, but lists {expected}"


def check_event_sequences(record: Record) -> Iterator[str]:
    """Unlike `check_events`, allow any number of gaps, because a takeover needs no restart."""
    for events in split_at_gaps(record):
        yield from check_sequence(record, events)


def check_events(record: Record) -> Iterator[str]:
    kills = [fault for fault in record.entries["fault"] if fault["action"] not in ("pause", "isolate")]
    restarts = [fault for fault in record.entries["fault_end"] if fault["action"] not in ("pause", "isolate")]
    for events in split_at_gaps(record):
        yield from check_sequence(record, events)
        node = events[0]["node"]
        kill_times, restart_times = (
            [item["time"] for item in items if item["daemon"] == node] for items in (kills, restarts)
        )
        for kill_time, restart_time in zip(kill_times, restart_times, strict=False):
            if events[0]["time"] < kill_time and restart_time < get_end_time(record, events):
                yield f"{node} sent no gap after its restart at {restart_time:.3f} s"
    gap_counts = Counter(event["node"] for event in record.entries["event"] if event["type"] == "gap")
    for node, count in (gap_counts - Counter(kill["daemon"] for kill in kills)).items():
        yield f"{node} sent {count} more gaps than it had restarts"
