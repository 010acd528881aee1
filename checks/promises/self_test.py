"""Show that each check fails on a doctored copy of a passing record."""

import argparse
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import patch

from admission_checks import get_probes, get_victims
from check import CHECKS
from record import Record
from recorder import JsonObject
from topology import MAX_IN_FLIGHT_MSAT, SLOT_COUNT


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
    yield Mutation("durability", "tick decreased", [checkpoint.ledger_status], "tick", 0)
    yield build_increment("idempotency", "several", repeated_response, "index")
    yield build_increment("idempotency", "another invoice", repeated_response, "amount_msat")
    checkpoint = record.checkpoints["disk_faults"]
    yield Mutation("disk_recovery", "has_lost_data", [checkpoint.node_info["hub2"]], "has_lost_data", False)
    yield Mutation("disk_recovery", "stale balance", [checkpoint.channels["dave", "hub3"]], "local_balance_msat", 1)
    yield Mutation("disk_recovery", "but unconfirmed", [checkpoint.channels["dave", "hub3"]], "is_confirmed", False)
    yield build_increment("disk_recovery", "count of dave", checkpoint.node_info["dave"], "unconfirmed_channel_count")
    yield Mutation("disk_recovery", "paid invoice", [invoice], "status", "open")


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


def is_mutation_detected(record: Record, mutation: Mutation) -> bool:
    for target in mutation.targets:
        patch.dict(target, {mutation.field_name: mutation.value}).start()
    try:
        return any(mutation.expected_message in violation for violation in CHECKS[mutation.check_name](record))
    finally:
        patch.stopall()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_file", type=Path, help="the record of a run that passed")
    record = Record(parser.parse_args().record_file)
    if failed_names := [name for name, find_violations in CHECKS.items() if any(find_violations(record))]:
        parser.error(f"record_file already fails {failed_names}")
    mutations = [
        *generate_accounting_mutations(record),
        *generate_history_mutations(record),
        *generate_admission_mutations(record),
    ]
    assert {mutation.check_name for mutation in mutations} == set(CHECKS), "every check needs a mutation"
    missed_count = 0
    for mutation in mutations:
        is_detected = is_mutation_detected(record, mutation)
        missed_count += not is_detected
        verdict = "detected" if is_detected else "MISSED"
        print(f"{verdict}  {mutation.check_name}: {mutation.field_name} = {mutation.value}")
    print(f"{len(mutations) - missed_count} of {len(mutations)} mutations detected")
    return int(missed_count > 0)


if __name__ == "__main__":
    raise SystemExit(main())
