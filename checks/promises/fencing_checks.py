"""Check that one process at a time serves each channel of a node. Each check yields one message per violation."""

import math
from collections.abc import Iterator

from accounting_checks import compare_values
from record import Record
from recorder import JsonObject

# The time in which a process must notice that its peer has closed their connection.
DISCONNECTION_TIMEOUT_SECONDS = 2


def list_fenced_samples(record: Record, entry: JsonObject, path: str) -> list[JsonObject]:
    """Return the superseded process's responses to `path` from the time in which it must serve no channel."""
    samples = [
        request
        for request in record.successful_requests
        if request["body"] is None and entry["start_time"] < request["start_time"] < entry["time"]
    ]
    start_time = entry["start_time"]
    if entry["is_takeover"]:
        takeover_times = (
            sample["time"]
            for sample in samples
            if (sample["machine"], sample["path"]) == (entry["owner"], "/v1/getinfo")
            if sample["response"]["is_synced"] and not sample["response"]["unconfirmed_channel_count"]
        )
        start_time = min(takeover_times, default=math.inf) + DISCONNECTION_TIMEOUT_SECONDS
    return [
        sample
        for sample in samples
        if (sample["machine"], sample["path"]) == (entry["superseded"], path) and sample["start_time"] > start_time
    ]


def check_fencing(record: Record) -> Iterator[str]:
    for entry in record.entries["second_process"]:
        prefix = f"beside its owner {entry['owner']}, {entry['superseded']}"
        samples = list_fenced_samples(record, entry, "/v1/getinfo")
        add_counts = sorted({sample["response"]["totals"]["incoming_add_count"] for sample in samples})
        if len(add_counts) > 1:
            yield f"{prefix} received adds: incoming_add_count was {add_counts}"
        for sample in list_fenced_samples(record, entry, "/v1/channels"):
            if scids := [channel["scid"] for channel in sample["response"] if channel["is_active"]]:
                yield f"{prefix} is active on the channels {scids} at {sample['time']:.3f} s"


def check_exits(record: Record) -> Iterator[str]:
    for entry in record.entries["second_process"]:
        for role, expected in (("owner", None), ("superseded", 2)):
            yield from compare_values(f"the exit status of {entry[role]}", entry[f"{role}_exit_status"], expected)
