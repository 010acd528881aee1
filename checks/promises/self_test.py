"""Show that each check finds a new violation in a doctored copy of a record."""

import argparse
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import patch

from admission_checks import get_probes, get_victims
from check import SUITES
from event_checks import find_required_events, split_at_gaps
from fencing_checks import list_fenced_samples
from outage_checks import Reports
from ownership_history import History
from record import Record
from recorder import JsonObject
from standby_checks import list_outdated_responses
from topology import MAX_IN_FLIGHT_MSAT, MAX_RESERVATION_MARGIN_TICKS, SLOT_COUNT


@dataclass(frozen=True)
class Mutation:
    """Setting `field_name` to `value` in each of `targets` must make the check report `expected_message`."""

    check_name: str
    expected_message: str
    targets: list[JsonObject]
    field_name: str
    value: object


def build_increment(check_name: str, expected_message: str, target: JsonObject, field_name: str) -> Mutation:
    return Mutation(check_name, expected_message, [target], field_name, target[field_name] + 1)


def find_intent(record: Record, payment_class: str, status: str) -> JsonObject:
    checkpoint = record.checkpoints["limits"]
    intents = (intent for intent in checkpoint.intents if intent["payment_class"] == payment_class)
    return next(intent for intent in intents if checkpoint.get_payment(intent)["status"] == status)


def generate_accounting_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.checkpoints["process_faults"]
    intent = find_intent(record, "ordinary", "settled")
    payment = checkpoint.get_payment(intent)
    forward = checkpoint.get_forwards(record.hops[intent["key"]][1])[-1]
    jam = checkpoint.get_payment(find_intent(record, "quick_jam", "failed"))
    totals = checkpoint.node_info["hub1"]["totals"]
    rebuilt_channel = record.checkpoints["disk_faults"].channels["hub2", "hub3"]
    yield build_increment("capacity", "do not sum", record.channel_samples[-1]["response"][0], "in_flight_msat")
    yield build_increment("balances", "balance of hub2", rebuilt_channel, "local_balance_msat")
    yield build_increment("upfront_fees", "upfront fee earned", forward, "upfront_fee_msat")
    yield build_increment("upfront_fees", "forward count", payment, "attempt_count")
    yield build_increment("upfront_fees", "upfront_fee_earned_msat", totals, "upfront_fee_earned_msat")
    yield Mutation("upfront_fees", "upfront fee paid", [jam], "upfront_fee_msat", 0)
    yield Mutation("atomicity", "settled forwards at hub2", [forward], "status", "failed")
    yield Mutation("atomicity", "the invoice is settled", [payment], "status", "failed")
    yield Mutation("atomicity", "hash of the preimage", [payment], "preimage", "00" * 32)
    yield Mutation("atomicity", "receiver reported settled", [payment], "status", "failed")
    yield Mutation("atomicity", "never requested", [jam], "status", "settled")
    yield build_increment("atomicity", "success fee paid", payment, "success_fee_msat")
    yield build_increment("atomicity", "success_fee_earned_msat", totals, "success_fee_earned_msat")
    yield build_increment("payouts", "ledger balance of dave", record.accounts["dave"], "balance_msat")


def generate_history_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.checkpoints["process_faults"]
    hold = find_intent(record, "held", "settled")
    payment = checkpoint.get_payment(hold)
    invoice = checkpoint.invoices[hold["payment_hash"]]
    timeout = find_intent(record, "timeout", "failed")
    repeated_response = record.payment_requests[find_intent(record, "repeated", "settled")["key"]][-1]["response"]
    transaction_counts = record.checkpoints["limits"].ledger_status["transaction_counts"]
    yield Mutation("acknowledged_payments", "still pending", [payment], "status", "pending")
    yield Mutation("acknowledged_payments", "still accepted", [invoice], "status", "accepted")
    yield Mutation("acknowledged_payments", "was lost", [payment], "status", "failed")
    yield Mutation("acknowledged_payments", "deadline", [timeout], "expiry_tick", timeout["expiry_tick"] - 80)
    yield build_increment("free_timeouts", "transaction_counts", transaction_counts, "register_preimages")
    yield build_increment("free_timeouts", "force_close transactions", transaction_counts, "force_close")
    yield Mutation("free_timeouts", "is closing", [checkpoint.channels["hub1", "hub2"]], "state", "closing")
    yield Mutation("durability", f"payment {hold['key']}", [payment], "status", "failed")
    yield Mutation("durability", "invoice of", [invoice], "status", "open")
    cancellations = (request for request in record.successful_requests if request["path"].endswith("/cancel"))
    yield Mutation("durability", "invoice of", [request["response"] for request in cancellations], "invoice", None)
    yield build_increment("idempotency", "several", repeated_response, "index")
    yield build_increment("idempotency", "another invoice", repeated_response, "amount_msat")
    checkpoint = record.checkpoints["disk_faults"]
    yield Mutation("disk_recovery", "has_lost_data", [checkpoint.node_info["hub2"]], "has_lost_data", False)
    yield Mutation("disk_recovery", "stale balance", [checkpoint.channels["dave", "hub3"]], "local_balance_msat", 1)
    yield Mutation("disk_recovery", "but unconfirmed", [checkpoint.channels["dave", "hub3"]], "is_confirmed", False)
    yield build_increment("disk_recovery", "count of dave", checkpoint.node_info["dave"], "unconfirmed_channel_count")
    yield Mutation("disk_recovery", "paid invoice", [invoice], "status", "open")
    yield Mutation("disk_recovery", "without a data loss", [invoice], "status", "outcome_unknown")


def generate_admission_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.checkpoints["limits"]
    channels = [checkpoint.channels["hub3", "sink"]]
    probes = get_probes(record, "full_slots")
    requests = [request for probe in probes for request in record.payment_requests[probe["key"]]]
    forwards = checkpoint.get_forwards(record.hops[probes[-1]["key"]][-2])
    victims = [record.checkpoints["jamming"].get_payment(intent) for intent in get_victims(record, "attack")]
    yield Mutation("channel_limits", "exceeds", channels, "peak_outgoing_htlc_count", SLOT_COUNT + 1)
    yield Mutation("channel_limits", "exceeds", channels, "peak_outgoing_in_flight_msat", MAX_IN_FLIGHT_MSAT + 1)
    yield Mutation("channel_limits", "expected failed", [checkpoint.get_payment(probes[0])], "status", "settled")
    yield Mutation("channel_limits", "into the full channel", forwards, "status", "failed")
    yield Mutation("channel_limits", "refusal times", requests, "start_time", requests[0]["start_time"] - 1.1)
    yield Mutation("jamming_resistance", "kept less", victims[: len(victims) // 7], "status", "failed")
    yield Mutation("coverage", "stale_disk faults", record.entries["fault"], "action", "kill")


def generate_restore_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.checkpoints["restores"]
    intent = find_intent(record, "ordinary", "settled")  # The first one is from alice to carol.
    payment, invoice = checkpoint.restored_payments[intent["key"]], checkpoint.invoices[intent["payment_hash"]]
    requests = record.filter_by_interval("restores", record.successful_requests)
    responses = {request["path"]: request["response"] for request in requests if request["node"] == "carol"}
    htlcs = [htlc for request in requests if request["path"] == "/v1/htlcs" for htlc in request["response"]]
    yield Mutation("restores", "wrong status failed", [payment], "status", "failed")
    yield Mutation("restores", "wrong status cancelled", [invoice], "status", "cancelled")
    yield Mutation("restores", "wrong status open", [invoice], "status", "open")
    yield Mutation("restores", "expected outcome_unknown", [payment], "status", "pending")
    yield build_increment("restores", "preserve the payment", payment, "upfront_fee_msat")
    yield build_increment("restores", "preserve the invoice", invoice, "resolved_at_ms")
    yield build_increment("restores", "confirmed remote_balance", responses["/v1/channels"][0], "remote_balance_msat")
    yield build_increment("restores", "/v1/peers: confirmed HTLC", responses["/v1/peers"][0], "incoming_htlc_count")
    yield Mutation("restores", "/v1/htlcs: confirmed HTLC", htlcs[:1], "is_confirmed", True)
    yield Mutation("restores", "confirmed has_lost_data", [responses["/v1/getinfo"]], "has_lost_data", False)
    yield Mutation("atomicity", "above the true total", [checkpoint.node_info["alice"]["totals"]], "sent_msat", 2**50)


def generate_event_mutations(record: Record) -> Iterator[Mutation]:
    events = next(events for events in split_at_gaps(record) if events[0]["node"] == "alice")
    hashes = {payment_hash for _, payment_hash, status in find_required_events(record, events) if status == "settled"}
    first, second, *_ = (event for event in events[1:] if event["data"]["payment_hash"] in hashes)
    gaps = [event for event in record.entries["event"] if event["type"] == "gap"]
    yield Mutation("events", "omitted the event", [first], "type", "subscribed")
    yield Mutation("events", "2 times", [second], "data", first["data"])
    yield build_increment("events", "but lists", first["data"], "success_fee_msat")
    yield Mutation("events", "no gap after its restart", gaps, "type", "subscribed")
    yield Mutation("events", "more gaps", events[:50], "type", "gap")


def generate_forward_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.checkpoints["restores"]
    report = checkpoint.fee_reports["hub1"]
    # hub2 has lost data, so a failed forward is valid for a payment that has had a failed attempt.
    intents = (intent for intent in checkpoint.intents if checkpoint.count_attempts(intent) == 1)
    hops = (hop for intent in intents for hop in record.hops[intent["key"]] if hop.payee == "hub2")
    forward = next(
        forward for hop in hops for forward in checkpoint.get_forwards(hop) if forward["status"] == "settled"
    )
    export = record.entries["export"][0]
    yield build_increment("forward_history", "fee total", report["total"], "upfront_fee_msat")
    yield build_increment("forward_history", "outgoing total", report["channels"][0]["outgoing"], "settled_msat")
    yield build_increment("forward_history", "changed the forward", checkpoint.histories["hub1"][0], "resolved_at_ms")
    yield Mutation("forward_history", "hub2: is_complete", [checkpoint.fee_reports["hub2"]], "is_complete", True)
    yield Mutation("forward_history", "but hub2 lists", [forward], "status", "failed")
    yield Mutation("forward_history", "exported rows", [export], "text", export["text"].replace("settled", "failed", 1))


def generate_ledger_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.checkpoints["force_close"]
    intent = next(filter(checkpoint.is_settled, record.filter_by_interval("force_close", record.intents)))
    status = checkpoint.ledger_status
    yield Mutation("ledger", "tick decreased", [status], "tick", 0)
    yield Mutation("ledger", "transaction_counts decreased", [status["transaction_counts"]], "open_channel", 0)
    if samples := record.filter_by_interval("leader_pause", record.ledger_samples):
        yield Mutation("ledger", "did not advance", [sample["response"] for sample in samples], "tick", 1)
    yield Mutation("force_close", "expected open", [checkpoint.channels["hub2", "hub3"]], "state", "closing")
    yield Mutation(
        "force_close", "its invoice is open", [checkpoint.invoices[intent["payment_hash"]]], "status", "open"
    )
    yield build_increment("balances", "force_close", checkpoint.channels["hub1", "hub2"], "local_balance_msat")
    yield build_increment("payouts", "(state, payout)", record.channel_samples[-1]["response"][0], "local_balance_msat")


def generate_fault_mutations(record: Record) -> Iterator[Mutation]:
    yield from generate_accounting_mutations(record)
    yield from generate_history_mutations(record)
    yield from generate_admission_mutations(record)
    yield from generate_restore_mutations(record)
    yield from generate_event_mutations(record)
    yield from generate_forward_mutations(record)
    yield from generate_ledger_mutations(record)


def generate_outage_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint, reports = record.get_last_checkpoint(), Reports(record)
    views = [view for _, view in reports.views]
    late_intent = next(intent for intent in record.intents if intent["payment_class"] == "late")
    late_payment = checkpoint.get_payment(late_intent)
    late_invoices = [
        view for view in views if view["payment_hash"] == late_intent["payment_hash"] and "hold_ms" in view
    ]
    second_payment = next(view for view in views if view.get("failure_reason") == "invoice_already_paid")
    repeat = next(view for view in views if view == record.entries["repeat"][-1]["response"])
    forward = next(forward for forward in checkpoint.histories["hub3"] if forward["status"] == "settled")
    info = checkpoint.node_info["hub3"]
    yield build_increment("capacity", "do not sum", record.channel_samples[-1]["response"][0], "in_flight_msat")
    yield Mutation("delivery", "with settled payments", [second_payment], "status", "settled")
    yield Mutation("delivery", "was ['accepted']", late_invoices, "status", "accepted")
    yield Mutation("delivery", "expected settled", [late_payment], "status", "pending")
    yield Mutation("final_results", "several final statuses", [repeat], "status", "failed")
    yield Mutation("final_results", "several final statuses", late_invoices[:1], "status", "cancelled")
    yield Mutation("final_results", "without a data loss", late_invoices[:1], "status", "outcome_unknown")
    yield Mutation("final_results", "is_stale) of hub3", [info], "is_stale", True)
    yield build_increment("funds", "gain of carol", record.accounts["carol"], "balance_msat")
    yield build_increment("funds", "gain of bob", late_payment, "upfront_fee_msat")
    yield build_increment("income", "settled (amount, fee)", forward, "success_fee_msat")
    for name in ("upfront_fee_earned_msat", "surplus_msat", "received_msat"):
        yield build_increment("income", name, info["totals"], name)
    yield build_increment("income_reports", "fee total", forward, "upfront_fee_msat")
    yield Mutation("channel_states", "expected open", [checkpoint.channels["dave", "hub3"]], "state", "closed")
    yield Mutation("ledger", "tick decreased", [checkpoint.ledger_status], "tick", 0)
    status = record.checkpoints["shared_invoices"].ledger_status
    yield Mutation("coverage", "registrations", [status], "registration_count", 0)


def generate_fencing_mutations(record: Record) -> Iterator[Mutation]:
    takeover = next(entry for entry in record.entries["second_process"] if entry["is_takeover"])
    refusal = next(entry for entry in record.entries["second_process"] if not entry["is_takeover"])
    for entry in (takeover, refusal):
        samples = [sample["response"] for sample in list_fenced_samples(record, entry, "/v1/getinfo")]
        channel = list_fenced_samples(record, entry, "/v1/channels")[-1]["response"][0]
        yield build_increment("fencing", "received adds", samples[-1]["totals"], "incoming_add_count")
        yield Mutation("fencing", "is active", [channel], "is_active", True)
    yield Mutation("exits", "exit status", [takeover], "superseded_exit_status", None)
    yield Mutation("exits", "exit status", [refusal], "owner_exit_status", 2)


def generate_ownership_mutations(record: Record) -> Iterator[Mutation]:
    history = History(record)
    phases = {phase.name: phase for phase in history.phases}
    phase = phases["late_settles"]
    late_intent = next(intent for intent in phase.intents if intent["payment_class"] == "late")
    payment, invoice = phase.get_payment(late_intent), phase.get_invoice(late_intent)
    yield from generate_fencing_mutations(record)
    yield build_increment("capacity", "do not sum", record.channel_samples[-1]["response"][0], "in_flight_msat")
    yield Mutation("true_results", "reported cancelled", [invoice], "status", "cancelled")
    yield Mutation("true_results", "preimage", [payment], "preimage", "00" * 32)
    yield Mutation("resolution", "is paid, but its invoice is open", [invoice], "status", "open")
    yield Mutation("resolution", "still pending", [payment], "status", "pending")
    info = phase.checkpoint.node_info["hub3"]
    yield build_increment("resolution", "pending_late_settle_msat", info, "pending_late_settle_msat")
    first_invoice = phases["start"].get_invoice(record.intents[0])
    yield Mutation("intact_nodes", "outcome_unknown", [first_invoice], "status", "outcome_unknown")
    yield Mutation("intact_nodes", "outcome_unknown", [payment], "failure_reason", "outcome_unknown")
    yield Mutation("intact_nodes", "has_lost_data", [info], "has_lost_data", True)
    yield Mutation("intact_nodes", "is_stale", [info], "is_stale", True)
    yield build_increment("funds", "gain of carol", phase.accounts["carol"], "balance_msat")
    yield Mutation("channel_states", "expected open", [phase.checkpoint.channels["dave", "hub3"]], "state", "closed")
    yield Mutation("ledger", "tick decreased", [phase.checkpoint.ledger_status], "tick", 0)

    phase = phases["force_closes"]
    lapsed_intent = next(intent for intent in phase.intents if intent["payment_class"] == "lapsed")
    yield Mutation("resolution", "still accepted", [phase.get_invoice(lapsed_intent)], "status", "accepted")
    yield Mutation("resolution", "expected failed", [phase.get_payment(lapsed_intent)], "status", "settled")
    yield Mutation("true_results", "reported settled", [phase.get_invoice(lapsed_intent)], "status", "settled")

    reserved_intent = next(intent for intent in record.intents if intent["payment_class"] == "reserved")
    yield Mutation("reservations", "no plain lock", [reserved_intent], "has_plain_lock", False)
    earlier_tick = reserved_intent["expiry_tick"] - MAX_RESERVATION_MARGIN_TICKS
    yield Mutation("reservations", "after the deadline", [reserved_intent], "expiry_tick", earlier_tick)

    phase = phases["sender_takeover"]
    superseded = record.filter_by_interval(phase.name, record.entries["second_process"])[0]["superseded"]
    views = (item for intent in filter(history.is_paid, phase.intents) for item in history.get_payment_views(intent))
    view = next(view for entry, view in views if entry["machine"] == superseded and view["status"] == "pending")
    channel = phase.checkpoint.channels["alice", "hub1"]
    yield Mutation("true_results", f"{superseded} reported failed", [view], "status", "failed")
    yield build_increment("funds", "sum of all gains", channel, "local_balance_msat")
    yield Mutation("funds", "gain of alice", [channel], "local_balance_msat", channel["local_balance_msat"] - 10**6)

    legs = [history.intents[key] for swap in record.entries["swap"] for key in swap["keys"]]
    leg = next(filter(history.is_paid, legs))
    leg_views = [view for _, view in history.get_payment_views(leg) + history.get_invoice_views(leg)]
    yield Mutation("swaps", "only one leg", leg_views, "status", "failed")
    yield Mutation("coverage", "peer link cuts", record.entries["cut"], "ends", ["alice.0", "ledger"])


def generate_availability_mutations(record: Record) -> Iterator[Mutation]:
    intent = record.filter_by_interval("ledger_kill", record.intents)[-1]
    payment = record.checkpoints["ledger_outages"].get_payment(intent)
    stops = [entry for entry in record.entries["restart"] if entry["action"] == "stop"]
    yield Mutation("restart_times", "after stop", stops, "duration_ms", 3000)
    yield Mutation("ledger_outages", "is failed", [payment], "status", "failed")
    yield Mutation("ledger_outages", "took", [payment], "resolved_at_ms", payment["created_at_ms"] + 10_000)
    yield Mutation("coverage", "restarts after stop", stops, "action", "kill")


def generate_standby_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.get_last_checkpoint()
    hold = next(item for item in record.intents if item["payment_class"] == "held" and checkpoint.is_settled(item))
    payment, invoice = checkpoint.get_payment(hold), checkpoint.invoices[hold["payment_hash"]]
    forward = checkpoint.get_forwards(record.hops[hold["key"]][1])[-1]
    channel, resumption = checkpoint.channels["hub2", "hub3"], record.entries["resumption"][0]
    events = [event for event in record.entries["event"] if event["node"] == "alice" and event["type"] == "payment"]
    statuses = [request["response"] for request in record.successful_requests if request["path"] == "/v1/standby"]
    yield build_increment("capacity", "do not sum", channel, "in_flight_msat")
    yield build_increment("balances", "balance of hub2", channel, "local_balance_msat")
    yield build_increment("upfront_fees", "upfront fee earned", forward, "upfront_fee_msat")
    yield build_increment("forward_history", "fee total", checkpoint.fee_reports["hub2"]["total"], "success_fee_msat")
    yield build_increment("idempotency", "several", payment, "created_at_ms")
    yield build_increment("payouts", "ledger balance of hub2", record.accounts["hub2"], "balance_msat")
    yield Mutation("acknowledged_payments", "was lost", [payment], "status", "failed")
    yield Mutation("free_timeouts", "is closing", [channel], "state", "closing")
    yield Mutation("atomicity", "settled forwards at hub2", [forward], "status", "failed")
    yield Mutation("durability", "invoice of", [invoice], "status", "absent")
    yield Mutation("durability", f"payment {hold['key']}", [payment], "status", "absent")
    yield Mutation("disk_recovery", "has_lost_data", [checkpoint.node_info["hub2"]], "has_lost_data", True)
    yield Mutation("events", "omitted the event", events[::2], "type", "subscribed")
    yield Mutation("ledger", "tick decreased", [checkpoint.ledger_status], "tick", 0)
    yield Mutation("known_outcomes", "outcome_unknown", [payment], "failure_reason", "outcome_unknown")
    yield Mutation("known_outcomes", "outcome_unknown", [invoice], "status", "outcome_unknown")
    yield Mutation("resumption", "took", [resumption], "start_time", resumption["start_time"] - 11)
    yield Mutation("single_primary", "is not the primary", list_outdated_responses(record), "status", 404)
    yield Mutation("single_primary", "several primaries", statuses, "incarnation", 1)
    yield Mutation("coverage", "of the standby", record.entries["resumption"], "role", "primary")


def generate_splice_mutations(record: Record) -> Iterator[Mutation]:
    checkpoint = record.get_last_checkpoint()
    applied, rejected = (
        next(splice for splice in record.entries["splice"] if splice["statuses"][0] == status) for status in (200, 409)
    )
    payment = checkpoint.get_payment(next(intent for intent in record.intents if checkpoint.is_settled(intent)))
    yield build_increment("capacity", "do not sum", checkpoint.channels["hub2", "hub3"], "capacity_msat")
    channel = checkpoint.channels["hub2", "hub3"]
    yield build_increment("capacity", "do not sum", channel, "remote_balance_msat")
    yield build_increment("capacity", "do not sum", applied, "change_msat")
    yield build_increment("upfront_fees", "upfront fee paid", payment, "upfront_fee_msat")
    forwards = (forward for forward in checkpoint.histories["hub1"] if forward["status"] == "settled")
    forward = max(forwards, key=lambda forward: forward["upfront_fee_msat"])  # It is prepaid, if any is.
    yield build_increment("upfront_fees", "upfront fee earned", forward, "upfront_fee_msat")
    yield build_increment("atomicity", "fee list", forward, "success_fee_msat")
    yield build_increment("balances", f"balance of {applied['node']}", applied, "change_msat")
    yield build_increment("payouts", f"ledger balance of {applied['node']}", applied, "change_msat")
    yield Mutation("balances", f"balance of {rejected['node']}", [rejected], "statuses", [200, 200])
    yield Mutation("splice_results", "statuses", [applied], "statuses", [200, 409])
    yield Mutation("atomicity", "hash of the preimage", [payment], "preimage", "00" * 32)
    yield Mutation("force_close", "the state of", [checkpoint.channels["hub2", "hub3"]], "state", "closed")
    yield Mutation("coverage", "deposits", record.entries["splice"], "change_msat", -1)


def generate_large_payment_mutations(record: Record) -> Iterator[Mutation]:
    entries = [entry for entry in record.entries["large_payment"] if entry["sender"] == "alice"]
    settled, failed = (
        next(entry for entry in entries if entry["payment"]["status"] == status) for status in ("settled", "failed")
    )
    totals = next(state["totals"] for state in record.entries["final_state"] if state["node"] == "carol")
    yield Mutation("part_results", "its invoice is settled", [settled["payment"]], "status", "failed")
    yield Mutation("part_results", "is settled, and", [failed["payment"]], "status", "settled")
    yield build_increment("part_totals", "received_msat of carol", totals, "received_msat")
    yield build_increment("part_totals", "surplus", totals, "surplus_msat")
    part_msat = max(route["amount_msat"] for route in settled["payment"]["routes"])
    for account in (record.accounts[node] for node in ("hub2", "dave")):
        yield Mutation("funds", "the accounts differ", [account], "balance_msat", account["balance_msat"] - part_msat)


def generate_refill_mutations(record: Record) -> Iterator[Mutation]:
    yield from generate_large_payment_mutations(record)
    account = record.entries["hub_funds"][-1]["account"]
    for message, change_msat in (("own funds", -(10**6)), ("has left", 10**6)):
        yield Mutation("refill_accounts", message, [account], "balance_msat", account["balance_msat"] + change_msat)
    payments = [entry["payment"] for entry in record.entries["large_payment"]]
    yield Mutation("coverage", "working balances", payments, "amount_msat", 1)


def generate_part_mutations(record: Record) -> Iterator[Mutation]:
    yield from generate_large_payment_mutations(record)
    settled = next(entry for entry in record.entries["large_payment"] if entry["payment"]["status"] == "settled")
    channel = next(sample["response"][0] for sample in record.channel_samples if sample["response"])
    yield build_increment("capacity", "do not sum", channel, "capacity_msat")
    yield build_increment("part_sums", "do not sum", settled["payment"]["routes"][0], "amount_msat")
    yield Mutation("part_sums", "exceeds max_parts", [settled], "max_parts", 1)
    payments = [entry["payment"] for entry in record.entries["large_payment"]]
    yield Mutation("coverage", "after a failed attempt", payments, "attempt_count", 1)


def is_mutation_detected(record: Record, mutation: Mutation, known_violations: set[str]) -> bool:
    for target in mutation.targets:
        patch.dict(target, {mutation.field_name: mutation.value}).start()
    try:
        new_violations = set(SUITES[record.scenario].get_all_checks()[mutation.check_name](record)) - known_violations
        return any(mutation.expected_message in violation for violation in new_violations)
    finally:
        patch.stopall()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_file", type=Path, help="the record of a completed run")
    record = Record(parser.parse_args().record_file)
    if not record.entries["end"]:
        parser.error("the run of record_file did not complete")
    checks = SUITES[record.scenario].get_all_checks()
    known_violations = {violation for find_violations in checks.values() for violation in find_violations(record)}
    generate_mutations = {
        "faults": generate_fault_mutations,
        "outages": generate_outage_mutations,
        "ownership": generate_ownership_mutations,
        "availability": generate_availability_mutations,
        "standby": generate_standby_mutations,
        "parts": generate_part_mutations,
        "splices": generate_splice_mutations,
        "refills": generate_refill_mutations,
    }[record.scenario]
    mutations = list(generate_mutations(record))
    assert {mutation.check_name for mutation in mutations} == set(checks), "every check needs a mutation"
    missed_count = 0
    for mutation in mutations:
        is_detected = is_mutation_detected(record, mutation, known_violations)
        missed_count += not is_detected
        verdict = "detected" if is_detected else "MISSED"
        print(f"{verdict}  {mutation.check_name}: {mutation.expected_message} ({mutation.field_name})")
    print(f"{len(mutations) - missed_count} of {len(mutations)} mutations detected")
    return int(missed_count > 0)


if __name__ == "__main__":
    raise SystemExit(main())
