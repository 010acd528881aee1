"""Check the scenario `standby`. Each check yields one message per violation.

Its faults name a machine, not a node, so the checks that it shares with `faults` allow no data loss.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from record import Record
from recorder import JsonObject
from standby_phases import MEMBER_FAULTS

MAX_RESUMPTION_MS = 10_000
PRIMARY_PATHS = ("/v1/channels", "/v1/invoices", "/v1/payments", "/v1/forwards")


def get_duration_ms(entry: JsonObject) -> int:
    return int(1000 * (entry["time"] - entry["start_time"]))


def check_resumption(record: Record) -> Iterator[str]:
    for entry in record.entries["resumption"]:
        if (duration_ms := get_duration_ms(entry)) > MAX_RESUMPTION_MS:
            fault = f"{entry['action']} of {entry['machines']} at {entry['start_time']:.3f} s"
            yield f"the first payment after {fault} took {duration_ms} ms, expected at most {MAX_RESUMPTION_MS}"


def check_known_outcomes(record: Record) -> Iterator[str]:
    views = [(event, event["data"]) for event in record.entries["event"] if event["type"] in ("payment", "invoice")]
    for request in record.successful_requests:
        if request["path"].startswith(("/v1/payments", "/v1/invoices")):
            views += [(request, view) for view in request["response"].get("items", [request["response"]])]
    for entry, view in views:
        if "outcome_unknown" in (view.get("status"), view.get("failure_reason")):
            yield f"{entry['machine']} reported outcome_unknown at {entry['time']:.3f} s: {view}"


def list_outdated_responses(record: Record) -> list[JsonObject]:
    """Return the answered requests that were sent to a paused member after its partner had continued alone."""
    requests = []
    for entry in record.entries["resumption"]:
        for machine in entry["machines"] if entry["action"] == "pause" else ():
            end_times = (end["time"] for end in record.entries["fault_end"] if end["daemon"] == machine)
            end_time = min((time for time in end_times if time > entry["time"]), default=math.inf)
            requests += [
                request
                for request in record.entries["request"]
                if request["machine"] == machine and entry["time"] < request["start_time"] < end_time
                if request["status"] and request["path"].startswith(PRIMARY_PATHS)
            ]
    return requests


def check_single_primary(record: Record) -> Iterator[str]:
    for request in list_outdated_responses(record):
        if request["status"] < 500:
            prefix = f"{request['machine']} is not the primary at {request['time']:.3f} s"
            yield f"{prefix}, but answered {request['path']} with status {request['status']}"
    primaries: defaultdict[tuple[str, int], set[str]] = defaultdict(set)
    for request in record.successful_requests:
        if request["path"] == "/v1/standby" and request["response"]["role"] == "primary":
            primaries[request["node"], request["response"]["incarnation"]].add(request["machine"])
    for (node, incarnation), machines in primaries.items():
        if len(machines) > 1:
            yield f"incarnation {incarnation} of {node} has several primaries: {sorted(machines)}"


def count_standby_events(record: Record) -> dict[str, int]:
    checkpoint = record.get_last_checkpoint()
    counts = {"requests": len(record.entries["request"]), "payments": len(record.intents)}
    for name in record.checkpoints:
        intents = record.filter_by_interval(name, record.intents)
        counts[f"payments settled in {name}"] = sum(map(checkpoint.is_settled, intents))
    class_counts = Counter(intent["payment_class"] for intent in filter(checkpoint.is_settled, record.intents))
    counts |= {f"{name} payments settled": class_counts[name] for name in ("repeated", "held", "near_expiry")}
    counts["responses of outdated members"] = len(list_outdated_responses(record))
    for role, action in MEMBER_FAULTS:
        entries = (item for item in record.entries["resumption"] if (item["role"], item["action"]) == (role, action))
        durations_ms = list(map(get_duration_ms, entries))
        counts[f"resumptions after {action} of the {role}, in ms: {durations_ms}"] = len(durations_ms)
    return counts
