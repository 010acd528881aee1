"""Check the forward history and the income reports that derive from it. Yields one message per violation."""

import csv
from collections.abc import Iterator

from accounting_checks import compare_values
from record import Checkpoint, Record
from recorder import JsonObject
from topology import HUBS

EXPORTED_FIELDS = ("index", "status", "incoming_scid", "amount_msat", "success_fee_msat", "upfront_fee_msat")


def sum_forwards(forwards: list[JsonObject]) -> dict[str, int]:
    statuses = [forward["status"] for forward in forwards]
    return {
        **{f"{status}_count": statuses.count(status) for status in ("settled", "failed", "local_failed")},
        **{name: sum(forward[name] for forward in forwards) for name in ("success_fee_msat", "upfront_fee_msat")},
        "settled_msat": sum(forward["amount_msat"] for forward in forwards if forward["status"] == "settled"),
    }


def check_fee_report(checkpoint: Checkpoint, hub: str) -> Iterator[str]:
    history, report, prefix = checkpoint.histories[hub], checkpoint.fee_reports[hub], f"{checkpoint.name}: {hub}:"
    yield from compare_values(f"{prefix} fee total", report["total"], sum_forwards(history))
    yield from compare_values(
        f"{prefix} is_complete", report["is_complete"], hub not in checkpoint.nodes_with_data_loss
    )
    routable = [item for item in history if not item["explanation"] or item["explanation"]["rule"] != "unknown_channel"]
    for channel in report["channels"]:
        for direction, forwards in (("incoming", history), ("outgoing", routable)):
            expected = sum_forwards([item for item in forwards if item[f"{direction}_scid"] == channel["scid"]])
            yield from compare_values(f"{prefix} {direction} total of {channel['scid']}", channel[direction], expected)


def is_late_settle(forward: JsonObject, successor: JsonObject | None) -> bool:
    """Return whether `successor` is the settled row of the same HTLC as the failed row `forward`."""
    names = ("received_at_ms", "incoming_scid", "amount_msat", "upfront_fee_msat")
    return (
        successor is not None
        and (forward["status"], successor["status"]) == ("failed", "settled")
        and all(forward[name] == successor[name] for name in names)
    )


def check_forward_durability(record: Record, checkpoint: Checkpoint, hub: str) -> Iterator[str]:
    """Require consecutive indices, and every forward that `hub` has shown since its last disk loss, unchanged."""
    history = {forward["index"]: forward for forward in checkpoint.histories[hub]}
    superseding = {item["superseded_index"]: item for item in history.values() if "superseded_index" in item}
    expected_indices = [index for index in range(len(history) + len(superseding)) if index not in superseding]
    if [forward["index"] for forward in checkpoint.histories[hub]] != expected_indices:
        yield f"{checkpoint.name}: the forwards of {hub} do not have consecutive indices"
    loss_time = max(
        (time for time in record.get_disk_fault_times(hub, "fault_end") if time < checkpoint.time), default=0
    )
    for request in record.successful_requests:
        if (
            request["node"] == hub
            and "/forwards" in request["path"]
            and loss_time < request["start_time"] < checkpoint.time
        ):
            for forward in request["response"]["items"]:
                if is_late_settle(forward, superseding.get(forward["index"])):
                    continue
                if forward != history.get(forward["index"]):
                    yield f"{checkpoint.name}: {hub} changed the forward {forward} to {history.get(forward['index'])}"


def check_forward_outcomes(record: Record, checkpoint: Checkpoint) -> Iterator[str]:
    """A hub that lost data may omit a forward, but must not list more settles or failures than the sender had."""
    for intent in checkpoint.intents:
        settled_count = int(checkpoint.is_settled(intent))
        failed_count = checkpoint.count_attempts(intent) - settled_count
        for hop in record.hops[intent["key"]][:-1]:
            statuses = [forward["status"] for forward in checkpoint.get_forwards(hop)]
            if statuses.count("settled") > settled_count or len(statuses) - statuses.count("settled") > failed_count:
                attempts = f"{settled_count} settled and {failed_count} failed attempts"
                yield f"{checkpoint.name}: {intent['key']} had {attempts}, but {hop.payee} lists {statuses}"


def check_income_reports(record: Record) -> Iterator[str]:
    for checkpoint in record.checkpoints.values():
        for hub in HUBS:
            yield from check_fee_report(checkpoint, hub)
            yield from check_forward_durability(record, checkpoint, hub)
    for export in record.entries["export"]:
        rows = [[row[name] for name in EXPORTED_FIELDS] for row in csv.DictReader(export["text"].splitlines())]
        history = record.get_last_checkpoint().histories[export["node"]]
        if rows != [[str(forward[name]) for name in EXPORTED_FIELDS] for forward in history]:
            yield f"the {len(rows)} exported rows of {export['node']} differ from its {len(history)} forwards"


def check_forward_history(record: Record) -> Iterator[str]:
    for checkpoint in record.checkpoints.values():
        yield from check_forward_outcomes(record, checkpoint)
    yield from check_income_reports(record)
