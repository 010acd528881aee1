"""Check balances, fees and atomicity to the msat. Each check yields one message per violation."""

import hashlib
from collections import Counter
from collections.abc import Iterator

from prepayments import match_variants
from record import UNREVEALED_CLASSES, Checkpoint, Record
from recorder import JsonObject
from topology import CAPACITY_MSAT, Hop


def compare_values(description: str, actual: object, expected: object) -> Iterator[str]:
    if actual != expected:
        yield f"{description} is {actual}, expected {expected}"


def compare_totals(checkpoint: Checkpoint, name: str, expected: Counter[str]) -> Iterator[str]:
    for node in checkpoint.node_info:
        if node not in checkpoint.nodes_with_data_loss:
            actual = checkpoint.node_info[node]["totals"][name]
            yield from compare_values(f"{checkpoint.name}: {name} of {node}", actual, expected[node])


def sum_upfront_fees(checkpoint: Checkpoint, intent: JsonObject) -> int:
    payments = (checkpoint.get_payment(intent), checkpoint.repeats.get(intent["key"], {}))
    return sum(payment.get("upfront_fee_msat", 0) for payment in payments)


def match_forwards(record: Record, checkpoint: Checkpoint, intent: JsonObject) -> list[list[list[Hop]]]:
    """Return the hops of the attempt behind each forward of each payee on the route."""
    histories = [checkpoint.get_forwards(hop) for hop in record.hops[intent["key"]]]
    return match_variants(record.variants[intent["key"]], histories, sum_upfront_fees(checkpoint, intent))


def list_adds(record: Record, checkpoint: Checkpoint, intent: JsonObject) -> list[list[Hop]]:
    """List the attempts on each hop from its payer's history, or from its payee's if the payer lost data.

    The sender counts those of the first hop. One that its first forwarder has forgotten counts as not prepaid.
    """
    hops, matches = record.hops[intent["key"]], match_forwards(record, checkpoint, intent)

    def list_received(index: int) -> list[Hop]:
        return [variant[index] for variant in matches[index]]

    attempt_count = checkpoint.count_attempts(intent)
    adds = [(list_received(0) + [hops[0]] * attempt_count)[:attempt_count]]
    for index, hop in enumerate(hops[1:]):
        if hop.payer in checkpoint.nodes_with_data_loss:
            adds.append(list_received(index + 1))
        else:
            attempts = zip(checkpoint.get_forwards(hops[index]), matches[index], strict=True)
            adds.append([variant[index + 1] for forward, variant in attempts if forward["status"] != "local_failed"])
    return adds


def check_capacity(record: Record) -> Iterator[str]:
    bypass_capacities_msat = {entry["scid"]: entry["capacity_msat"] for entry in record.entries["bypass_channel"]}
    for sample in record.channel_samples:
        for channel in sample["response"]:
            amounts = [channel[name] for name in ("local_balance_msat", "remote_balance_msat", "in_flight_msat")]
            opened_msat = bypass_capacities_msat.get(channel["scid"], CAPACITY_MSAT)
            node, peer = sample["node"], record.aliases.get(channel["peer"], "")
            own_sums, peer_sums = (
                record.list_splice_sums(*end, sample["time"]) for end in ((node, peer), (peer, node))
            )
            is_explained = any(channel["capacity_msat"] - opened_msat - own_sum in peer_sums for own_sum in own_sums)
            if sum(amounts) != channel["capacity_msat"] or min(amounts) < 0 or not is_explained:
                yield f"{sample['node']} at {sample['time']:.3f} s: {amounts} do not sum to the capacity: {channel}"


def check_balances(record: Record) -> Iterator[str]:
    for checkpoint in record.checkpoints.values():
        transferred_msat: Counter[tuple[str, str]] = Counter()
        for intent in checkpoint.intents:
            hops = record.find_paid_hops(checkpoint, intent)
            for hop, adds in zip(hops, list_adds(record, checkpoint, intent), strict=True):
                settled_msat = hop.amount_msat if checkpoint.is_settled(intent) else 0
                transferred_msat[hop.payer, hop.payee] += settled_msat + sum(add.upfront_msat for add in adds)
        spliced_msat = record.sum_splices(checkpoint.time)
        for (node, peer), channel in checkpoint.channels.items():
            expected_msat = CAPACITY_MSAT // 2 + transferred_msat[peer, node] - transferred_msat[node, peer]
            yield from compare_values(
                f"{checkpoint.name}: (local, remote) balance of {node} with {peer}",
                (channel["local_balance_msat"], channel["remote_balance_msat"]),
                (expected_msat + spliced_msat[node, peer], CAPACITY_MSAT - expected_msat + spliced_msat[peer, node]),
            )


def check_upfront_fees(record: Record) -> Iterator[str]:
    for checkpoint in record.checkpoints.values():
        paid_msat: Counter[str] = Counter()
        earned_msat: Counter[str] = Counter()
        for intent in checkpoint.intents:
            prefix = f"{checkpoint.name}: {intent['key']}:"
            hops = record.hops[intent["key"]]
            adds = list_adds(record, checkpoint, intent)
            fee_msat = sum_upfront_fees(checkpoint, intent)
            yield from compare_values(f"{prefix} upfront fee paid", fee_msat, sum(add.upfront_msat for add in adds[0]))
            paid_msat[hops[0].payer] += fee_msat
            for index, hop in enumerate(hops[:-1]):
                if hop.payee in checkpoint.nodes_with_data_loss:
                    continue
                forwards = checkpoint.get_forwards(hop)
                yield from compare_values(f"{prefix} forward count of {hop.payee}", len(forwards), len(adds[index]))
                received = [variant[index] for variant in match_forwards(record, checkpoint, intent)[index]]
                yield from compare_values(f"{prefix} add list of {hop.payee}", Counter(received), Counter(adds[index]))
                for forward, add in zip(forwards, received, strict=True):
                    expected_msat = add.upfront_msat if forward["status"] == "local_failed" else add.upfront_fee_msat
                    description = f"{prefix} upfront fee earned by {hop.payee}"
                    yield from compare_values(description, forward["upfront_fee_msat"], expected_msat)
                    earned_msat[hop.payee] += expected_msat
        yield from compare_totals(checkpoint, "upfront_fee_paid_msat", paid_msat)
        yield from compare_totals(checkpoint, "upfront_fee_earned_msat", earned_msat)


def check_payment_atomicity(checkpoint: Checkpoint, intent: JsonObject, record: Record) -> Iterator[str]:
    hops = record.find_paid_hops(checkpoint, intent)
    payment = checkpoint.get_payment(intent)
    is_settled = checkpoint.is_settled(intent)
    prefix = f"{checkpoint.name}: {intent['key']} ({payment['status']} at the sender):"
    expected_fee_msat = hops[0].amount_msat - intent["amount_msat"] if is_settled else 0
    yield from compare_values(f"{prefix} success fee paid", payment["success_fee_msat"], expected_fee_msat)
    if is_settled:
        preimage_hash = hashlib.sha256(bytes.fromhex(payment["preimage"] or "")).hexdigest()
        yield from compare_values(f"{prefix} hash of the preimage", preimage_hash, intent["payment_hash"])
        if intent["payment_class"] in UNREVEALED_CLASSES:
            yield f"{prefix} the receiver never requested a settle"
    for hop, plain_hop in zip(hops[:-1], record.hops[intent["key"]], strict=False):
        if hop.payee not in checkpoint.nodes_with_data_loss:
            forwards = checkpoint.get_forwards(plain_hop)
            fees = [item["success_fee_msat"] for item in forwards if item["status"] == "settled"]
            expected_fees = [hop.success_fee_msat] if is_settled else []
            yield from compare_values(f"{prefix} fee list of settled forwards at {hop.payee}", fees, expected_fees)
    if hops[-1].payee not in checkpoint.nodes_with_data_loss:
        status = checkpoint.invoices.get(intent["payment_hash"], {}).get("status")
        if (status == "settled") != is_settled:
            yield f"{prefix} the invoice is {status}"


def check_final_invoices(record: Record, checkpoint: Checkpoint) -> Iterator[str]:
    """A receiver that lost data may forget an invoice, but must never report the wrong final status."""
    for intent in checkpoint.intents:
        invoices = [request["response"] for request in record.invoice_requests[intent["payment_hash"]]]
        invoices.append(checkpoint.invoices.get(intent["payment_hash"], {}))
        wrong_status = "cancelled" if checkpoint.is_settled(intent) else "settled"
        if any(invoice.get("status") == wrong_status for invoice in invoices):
            status = checkpoint.get_payment(intent)["status"]
            yield f"{checkpoint.name}: {intent['key']} is {status}, but its receiver reported {wrong_status}"


def check_atomicity(record: Record) -> Iterator[str]:
    for checkpoint in record.checkpoints.values():
        yield from check_final_invoices(record, checkpoint)
        names = ("sent_msat", "received_msat", "success_fee_paid_msat", "success_fee_earned_msat")
        totals: dict[str, Counter[str]] = {name: Counter() for name in names}
        for intent in checkpoint.intents:
            hops = record.find_paid_hops(checkpoint, intent)
            yield from check_payment_atomicity(checkpoint, intent, record)
            if checkpoint.is_settled(intent):
                totals["sent_msat"][hops[0].payer] += intent["amount_msat"]
                totals["received_msat"][hops[-1].payee] += intent["amount_msat"]
                for hop in hops:
                    totals["success_fee_paid_msat"][hops[0].payer] += hop.success_fee_msat
                    totals["success_fee_earned_msat"][hop.payee] += hop.success_fee_msat
        for name, expected in totals.items():
            yield from compare_totals(checkpoint, name, expected)
            for node in checkpoint.nodes_with_data_loss:
                if (actual := checkpoint.node_info[node]["totals"][name]) > expected[node]:
                    yield f"{checkpoint.name}: {name} of {node} is {actual}, above the true total {expected[node]}"
