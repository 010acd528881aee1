"""Check the results and funds of the scenario `ownership`. Each check yields one message per violation."""

import hashlib
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from accounting_checks import compare_values
from client import Response
from fencing_checks import list_fenced_samples
from ownership_history import History
from payments import is_cancellation_delayed
from record import UNREVEALED_CLASSES, Record
from recorder import JsonObject
from swap_phases import HEARTBEAT_SECONDS
from topology import HUBS, LEDGER, MAX_RESERVATION_MARGIN_TICKS, NODES, ROUTE_DELTA_TICKS, TICK_MS

MAX_ATTEMPT_COUNT = 8


def check_true_results(record: Record) -> Iterator[str]:
    """Require that every final status, from any process at any time, is the true one."""
    history = History(record)
    for key, phase in history.phases_by_key.items():
        intent = history.intents[key]
        truth, wrong_statuses = (
            ("paid", ["failed", "cancelled"]) if history.is_paid(intent) else ("unpaid", ["settled"])
        )
        for entry, view in history.get_payment_views(intent) + history.get_invoice_views(intent):
            prefix = f"{phase.name}: {key} is {truth}, but {entry['machine']} reported"
            if view["status"] in wrong_statuses:
                yield f"{prefix} {view['status']} ({view.get('failure_reason', 'invoice')}) at {entry['time']:.3f} s"
                break
            is_receipt = view["status"] == "settled" and "preimage" in view
            if is_receipt and hashlib.sha256(bytes.fromhex(view["preimage"] or "")).hexdigest() != view["payment_hash"]:
                yield f"{prefix} the wrong preimage {view['preimage']}"
                break


def check_resolution(record: Record) -> Iterator[str]:
    """Require a result for each payment at the end of its phase, from each end that has kept its data."""
    history = History(record)
    expected_statuses = {entry["key"]: entry["status"] for entry in record.entries["expectation"]}
    for phase in history.phases:
        for intent in phase.intents:
            prefix, route = f"{phase.name}: {intent['key']}", intent["route"]
            status, invoice_status = phase.get_payment(intent)["status"], phase.get_invoice(intent)["status"]
            yield from compare_values(prefix, status, expected_statuses.get(intent["key"], status))
            if route[0] not in phase.nodes_with_data_loss:
                if status == "pending":
                    yield f"{prefix} is still pending"
                elif status == "absent" and history.is_paid(intent):
                    yield f"{prefix} is paid, but its sender has no record"
            if route[-1] in phase.nodes_with_data_loss:
                continue
            # A node that lost data cannot rule out a late settle.
            is_revealed = intent["payment_class"] not in UNREVEALED_CLASSES
            may_stay_accepted = is_revealed and phase.nodes_with_data_loss.intersection(route)
            if history.is_paid(intent) and invoice_status != "settled":
                yield f"{prefix} is paid, but its invoice is {invoice_status}"
            elif invoice_status == "accepted" and not may_stay_accepted:
                yield f"{prefix} is {status}, but its invoice is still accepted"
        for node, info in phase.checkpoint.node_info.items():
            name = "pending_late_settle_msat"
            yield from compare_values(f"{phase.name}: {name} of {node}", info[name], 0)


def check_swaps(record: Record) -> Iterator[str]:
    history = History(record)
    for swap in record.entries["swap"]:
        if phase := history.phases_by_key.get(swap["keys"][0]):
            paid_keys = [key for key in swap["keys"] if history.is_paid(history.intents[key])]
            if len(paid_keys) == 1:
                yield f"{phase.name}: only one leg of {swap['keys']} is paid: {paid_keys[0]}"


def list_blocked_cancellations(record: Record) -> list[JsonObject]:
    requests = (request for request in record.entries["request"] if request["path"].endswith("/cancel"))
    return [
        request for request in requests if is_cancellation_delayed(Response(request["status"], request["response"]))
    ]


def check_reservations(record: Record) -> Iterator[str]:
    """Require that only the reservation of a plain lock blocks `cancel`, and only until the heartbeat after its end."""
    intents = {(intent["route"][-1], intent["payment_hash"]): intent for intent in record.intents}
    margin_ticks = ROUTE_DELTA_TICKS + MAX_RESERVATION_MARGIN_TICKS + int(HEARTBEAT_SECONDS * 1000 / TICK_MS)
    for request in list_blocked_cancellations(record):
        intent = intents[request["node"], request["path"].split("/")[3]]
        prefix = f"{request['machine']} reported the invoice of {intent['key']} as reserved"
        tick, deadline_tick = record.get_tick_bounds(request["start_time"])[0], intent["expiry_tick"] + margin_ticks
        if not intent["has_plain_lock"]:
            yield f"{prefix}, but its payment has no plain lock"
        elif tick > deadline_tick:
            yield f"{prefix} at tick {tick} or later, after the deadline {deadline_tick}"


def check_phase_funds(record: Record) -> Iterator[str]:
    """Compute each node's gain in each phase from the payments.

    A node that lost data has no complete total of its upfront fees. They are bounded, and the others' fix their sum.
    """
    history = History(record)
    for previous, phase in pairwise(history.phases):
        payment_gains: Counter[str] = Counter()
        for intent in filter(history.is_paid, phase.intents):
            for hop in record.hops[intent["key"]]:
                payment_gains.update({hop.payer: -hop.amount_msat, hop.payee: hop.amount_msat})
        max_upfront_msat = MAX_ATTEMPT_COUNT * sum(record.hops[item["key"]][0].upfront_msat for item in phase.intents)
        gains = {node: phase.compute_funds(node) - previous.compute_funds(node) for node in NODES}
        yield from compare_values(f"{phase.name}: the sum of all gains", sum(gains.values()), 0)
        for node, gain_msat in gains.items():
            description = f"{phase.name}: the gain of {node} beyond its payments and success fees"
            actual_msat = gain_msat - payment_gains[node]
            if node not in phase.nodes_with_data_loss:
                expected_msat = phase.compute_upfront_income(node) - previous.compute_upfront_income(node)
                yield from compare_values(description, actual_msat, expected_msat)
            if abs(actual_msat) > max_upfront_msat:
                yield f"{description} is {actual_msat}, but upfront fees are at most {max_upfront_msat}"


def check_intact_nodes(record: Record) -> Iterator[str]:
    """Require that only a data loss causes `outcome_unknown` and `has_lost_data`, and that no node stays stale."""
    history = History(record)
    refused_copies = {entry["superseded"] for entry in record.entries["second_process"] if not entry["is_takeover"]}
    for phase in history.phases:
        for intent in phase.intents:
            for entry, view in history.get_payment_views(intent) + history.get_invoice_views(intent):
                is_intact = entry["node"] not in phase.nodes_with_data_loss and entry["machine"] not in refused_copies
                is_unknown = "outcome_unknown" in (view["status"], view.get("failure_reason"))
                if is_intact and is_unknown and entry["time"] < phase.checkpoint.time:
                    yield f"{phase.name}: {entry['machine']} reported outcome_unknown for {intent['key']}"
                    break
        for node, info in phase.checkpoint.node_info.items():
            yield from compare_values(f"{phase.name}: is_stale of {node}", info["is_stale"], False)
            if node not in phase.checkpoint.nodes_with_data_loss:
                yield from compare_values(f"{phase.name}: has_lost_data of {node}", info["has_lost_data"], False)


def count_ownership_events(record: Record) -> dict[str, int]:
    history = History(record)
    start, *phases, _ = history.phases
    counts = {"requests": len(record.entries["request"]), "payments": len(record.intents)}
    counts["hubs with an empty account"] = sum(start.accounts[hub]["balance_msat"] == 0 for hub in HUBS)
    for phase in phases:
        paid_classes = [intent["payment_class"] for intent in filter(history.is_paid, phase.intents)]
        counts[f"payments made in {phase.name}"] = len(paid_classes)
        counts[f"swap legs paid in {phase.name}"] = paid_classes.count("swap")
    if "link_cuts" in record.checkpoints:
        counts["ledger link cuts"] = sum(LEDGER in cut["ends"] for cut in record.entries["cut"])
        counts["peer link cuts"] = sum(LEDGER not in cut["ends"] for cut in record.entries["cut"])
    if "lost_reservation" in record.checkpoints:
        blocked_requests = record.filter_by_interval("lost_reservation", list_blocked_cancellations(record))
        blocked_targets = {(request["node"], request["path"]) for request in blocked_requests}
        counts["invoices cancelled after a reservation"] = sum(
            request["response"]["status"] == "cancelled"
            for request in record.successful_requests
            if (request["node"], request["path"]) in blocked_targets
        )
    if checkpoint := record.checkpoints.get("late_settles"):
        counts["late settles"] = sum(
            item["totals"]["received_late_settle_count"] for item in checkpoint.node_info.values()
        )
    if "force_closes" in record.checkpoints:
        counts["revealed holds that lapsed"] = sum(
            any(entry.get("path", "").endswith("/settle") for entry, _ in history.get_invoice_views(intent))
            for intent in record.intents
            if intent["payment_class"] == "lapsed"
        )
    for entry in record.entries["second_process"]:
        name = entry["superseded"]
        counts[f"samples of {name} while fenced"] = len(list_fenced_samples(record, entry, "/v1/getinfo"))
        if entry["node"] not in HUBS:
            requests = (request for request in record.entries["request"] if request["start_time"] > entry["start_time"])
            counts[f"commands to {name} beside another process"] = sum(
                request["machine"] == name and request["body"] is not None for request in requests if request["status"]
            )
    return counts
