"""Check the scenario `outages`, in which several payments can share an invoice. Yields one message per violation."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from accounting_checks import compare_totals, compare_values
from durability_checks import FINAL_STATUSES
from outage_phases import DEPARTED_NODE
from record import Record
from recorder import JsonObject
from timeout_checks import check_expected_statuses
from topology import CAPACITY_MSAT, CHANNELS, GENESIS_BALANCE_MSAT, HUBS


class Reports:
    """All that the nodes have reported about payments and invoices, in responses, lists and events."""

    def __init__(self, record: Record) -> None:
        self.views = [
            (item, item["data"]) for item in record.entries["event"] if item["type"] in ("payment", "invoice")
        ]
        for request in record.successful_requests:
            if request["path"].startswith(("/v1/payments", "/v1/invoices/", "/v1/invoices?")):
                self.views += [(request, view) for view in request["response"].get("items", [request["response"]])]
        self.payment_statuses: defaultdict[str, set[str]] = defaultdict(set)  # By idempotency key.
        self.invoice_statuses: defaultdict[str, set[str]] = defaultdict(set)  # By payment hash.
        # By node, idempotency key and creation time, since a request that is repeated after a restore pays again.
        self.upfront_fees_msat: Counter[tuple[str, str, int]] = Counter()
        for entry, view in self.views:
            if key := view.get("idempotency_key"):
                self.payment_statuses[key].add(view["status"])
                identity = entry["node"], key, view["created_at_ms"]
                self.upfront_fees_msat[identity] = max(self.upfront_fees_msat[identity], view["upfront_fee_msat"])
            else:
                self.invoice_statuses[view["payment_hash"]].add(view["status"])

    def is_settled(self, intent: JsonObject) -> bool:
        """The departed node reports no result for its hold, which the receiver settles in time."""
        is_departed_hold = intent["route"][0] == DEPARTED_NODE and intent["payment_class"] == "held"
        return is_departed_hold or "settled" in self.payment_statuses[intent["key"]]


def check_delivery(record: Record) -> Iterator[str]:
    """Require one settled payment for each settled invoice, and none for any other."""
    yield from check_expected_statuses(record)
    if not record.checkpoints:
        return
    reports = Reports(record)
    intents_by_hash: defaultdict[str, list[JsonObject]] = defaultdict(list)
    for intent in record.get_last_checkpoint().intents:
        intents_by_hash[intent["payment_hash"]].append(intent)
    for payment_hash, intents in intents_by_hash.items():
        settled_keys = [intent["key"] for intent in intents if reports.is_settled(intent)]
        statuses = reports.invoice_statuses[payment_hash]
        if len(settled_keys) != int("settled" in statuses):
            yield f"the invoice of {intents[0]['key']} was {sorted(statuses)}, with settled payments {settled_keys}"


def check_final_results(record: Record) -> Iterator[str]:
    reports = Reports(record)
    for name, statuses in (reports.payment_statuses | reports.invoice_statuses).items():
        if len(statuses.intersection(FINAL_STATUSES)) > 1:
            yield f"{name} had several final statuses: {sorted(statuses)}"
    for entry, view in reports.views:
        is_unknown = "outcome_unknown" in (view["status"], view.get("failure_reason"))
        if is_unknown and not record.is_restored_view(entry, view):
            yield f"{entry['node']} at {entry['time']:.3f} s: outcome_unknown without a data loss: {view}"
    for checkpoint in record.checkpoints.values():
        for node, info in checkpoint.node_info.items():
            actual, expected = (
                (info["has_lost_data"], info.get("is_stale", False)),
                node in checkpoint.nodes_with_data_loss,
            )
            yield from compare_values(
                f"{checkpoint.name}: (has_lost_data, is_stale) of {node}", actual, (expected, False)
            )


def check_funds(record: Record) -> Iterator[str]:
    """Compute each final ledger balance from the payments. `check_income` covers the hubs' upfront fees."""
    if not record.entries["end"]:
        return
    reports = Reports(record)
    change_msat: Counter[str] = Counter()
    for opener, peer in CHANNELS:
        change_msat.update({opener: -CAPACITY_MSAT // 2, peer: CAPACITY_MSAT // 2})
    for intent in filter(reports.is_settled, record.intents):
        for hop in record.hops[intent["key"]]:
            change_msat.update({hop.payer: -hop.amount_msat, hop.payee: hop.amount_msat})
    for (node, _, _), fee_msat in reports.upfront_fees_msat.items():
        change_msat[node] -= fee_msat
    for hub in HUBS:
        change_msat[hub] += record.get_last_checkpoint().node_info[hub]["totals"]["upfront_fee_earned_msat"]
    for node, account in record.accounts.items():
        actual_msat = account["balance_msat"] + account["fee_paid_msat"] - GENESIS_BALANCE_MSAT
        yield from compare_values(f"the gain of {node} before ledger fees", actual_msat, change_msat[node])


def check_income(record: Record) -> Iterator[str]:
    """Require that each hub has booked the policy's fee for each settled payment, and no other amount."""
    reports = Reports(record)
    for checkpoint in record.checkpoints.values():
        settled_intents = list(filter(reports.is_settled, checkpoint.intents))
        hops = [hop for intent in settled_intents for hop in record.hops[intent["key"]][:-1]]
        for hub in HUBS:
            prefix, totals = f"{checkpoint.name}: {hub}:", checkpoint.node_info[hub]["totals"]
            forwards = [forward for forward in checkpoint.histories[hub] if forward["status"] == "settled"]
            actual = Counter((forward["amount_msat"], forward["success_fee_msat"]) for forward in forwards)
            expected = Counter((hop.amount_msat, hop.success_fee_msat) for hop in hops if hop.payee == hub)
            if actual != expected:
                yield f"{prefix} settled (amount, fee): extra {list(actual - expected)}, missing {list(expected - actual)}"
            for name in ("success_fee", "upfront_fee"):
                reported_msat = checkpoint.fee_reports[hub]["total"][f"{name}_msat"]
                yield from compare_values(f"{prefix} {name}_earned_msat", totals[f"{name}_earned_msat"], reported_msat)
            yield from compare_values(f"{prefix} surplus_msat", totals.get("surplus_msat", 0), 0)
        for name, route_index in (("sent_msat", 0), ("received_msat", -1)):
            amounts_msat: Counter[str] = Counter()
            for intent in settled_intents:
                amounts_msat[intent["route"][route_index]] += intent["amount_msat"]
            yield from compare_totals(checkpoint, name, amounts_msat)


def count_outage_events(record: Record) -> dict[str, int]:
    reports = Reports(record)
    checkpoint = record.checkpoints["shared_invoices"]
    payments = [checkpoint.get_payment(intent) for intent in record.intents if intent["payment_class"] == "shared"]
    results = Counter(payment["failure_reason"] or payment["status"] for payment in payments)
    counts = {"requests": len(record.entries["request"]), "payments": len(record.intents)}
    for name in ("settled", "invoice_already_paid", "expired"):
        counts[f"{name} payments of shared invoices"] = results[name]
    counts["registrations in shared_invoices"] = checkpoint.ledger_status["registration_count"]
    counts["repeats of settled payments"] = sum(
        "settled" in reports.payment_statuses[repeat["key"]] for repeat in record.entries["repeat"]
    )
    for name in ("departed_peer", "long_outage"):
        counts[f"payments settled in {name}"] = sum(
            map(reports.is_settled, record.filter_by_interval(name, record.intents))
        )
    counts["late settles"] = record.get_last_checkpoint().ledger_status["transaction_counts"].get("settle_late", 0)
    return counts
