"""Parse and index a record for the checks."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from prepayments import Quotes
from recorder import JsonObject
from topology import NODES, Hop, compute_hops

# The receiver of these payments never reveals the preimage.
UNREVEALED_CLASSES = ("cancelled", "timeout", "quick_jam", "slow_jam", "filler")


@dataclass
class Checkpoint:
    """Every node's state and complete history while no HTLC is pending."""

    name: str
    time: float = math.inf
    nodes_with_data_loss: set[str] = field(default_factory=set)
    intents: list[JsonObject] = field(default_factory=list)
    fee_reports: dict[str, JsonObject] = field(default_factory=dict)
    ledger_status: JsonObject = field(default_factory=dict)
    node_info: dict[str, JsonObject] = field(default_factory=dict)
    channels: dict[tuple[str, str], JsonObject] = field(default_factory=dict)  # By node and peer.
    payments: dict[str, list[JsonObject]] = field(default_factory=dict)  # By idempotency key.
    # For a payment that predates its sender's restore, `payments` keeps the view from before the restore. These hold
    # the sender's present view of it, and the new payment that a repeat of a forgotten key started.
    restored_payments: dict[str, JsonObject] = field(default_factory=dict)
    repeats: dict[str, JsonObject] = field(default_factory=dict)
    invoices: dict[str, JsonObject] = field(default_factory=dict)  # By payment hash.
    # By node, scid and the amount that the forward would have without prepayments.
    forwards: dict[tuple[str, int, int], list[JsonObject]] = field(default_factory=dict)
    histories: dict[str, list[JsonObject]] = field(default_factory=dict)  # The same forwards, by node.
    # The idempotency keys of the `payments` whose attempt came from a binary that sends no reservations.
    unreserved_keys: set[str] = field(default_factory=set)

    def get_payment(self, intent: JsonObject) -> JsonObject:
        """Return the sender's view of `intent`, with the status `absent` if the sender does not list it."""
        absent_payment = {"status": "absent", "attempt_count": 0, "success_fee_msat": 0, "upfront_fee_msat": 0}
        return self.payments.get(intent["key"], [absent_payment])[0]

    def count_attempts(self, intent: JsonObject) -> int:
        """Count the first hops. An attempt with a plain lock has a reservation, and then at most one more.

        If the results do not show whether a plain lock has followed, the first forwarder's history decides.
        """
        payment = self.get_payment(intent)
        views = [payment, *filter(None, [self.repeats.get(intent["key"])])]
        attempt_count: int = sum(view["attempt_count"] for view in views)
        if not intent["has_plain_lock"]:
            return attempt_count
        refusals = ("invoice_payment_pending", "invoice_already_paid")
        reserving_views = views[1:] if intent["key"] in self.unreserved_keys else views
        unrefused_views = [
            view for view in reserving_views if view["attempt_count"] and view["failure_reason"] not in refusals
        ]
        was_accepted = bool(self.invoices.get(intent["payment_hash"], {}).get("accepted_at_ms"))
        min_count = sum(view["status"] == "settled" or (view is payment and was_accepted) for view in unrefused_views)
        forward_count = len(self.get_forwards(compute_hops(intent["route"], intent["amount_msat"])[0]))
        max_count: int = sum(view["attempt_count"] for view in unrefused_views)
        return attempt_count + max(min_count, min(forward_count - attempt_count, max_count))

    def is_settled(self, intent: JsonObject) -> bool:
        return bool(self.get_payment(intent)["status"] == "settled")

    def get_forwards(self, hop: Hop) -> list[JsonObject]:
        """Return the forwards of `hop.payee`, one for each attempt that reached it."""
        return self.forwards.get((hop.payee, self.channels[hop.payee, hop.payer]["scid"], hop.amount_msat), [])


class Record:
    def __init__(self, record_file: Path, object_hook: Callable[[JsonObject], JsonObject] | None = None) -> None:
        self.entries: defaultdict[str, list[JsonObject]] = defaultdict(list)
        with record_file.open() as file:
            for line in file:
                entry = json.loads(line, object_hook=object_hook)
                self.entries[entry["kind"]].append(entry)
        self.scenario: str = self.entries["header"][0]["scenario"]
        self.aliases = {node_id: alias for alias, node_id in self.entries["header"][0]["node_ids"].items()}
        self.intents = self.entries["intent"]
        # The first intent of each invoice.
        self.intents_by_hash = {intent["payment_hash"]: intent for intent in reversed(self.intents)}
        self.hops = {intent["key"]: compute_hops(intent["route"], intent["amount_msat"]) for intent in self.intents}
        self.successful_requests = [request for request in self.entries["request"] if request["status"] == 200]
        self._rename_repeats()
        erased_nodes = {node for node in NODES if self.get_disk_fault_times(node)}
        quotes = Quotes(self.successful_requests, self.aliases, erased_nodes)
        # Every list of hops that an attempt may have, by idempotency key. The first is that of `hops`.
        self.variants = {item["key"]: quotes.list_variants(item["route"], item["amount_msat"]) for item in self.intents}
        self._plain_amounts_msat = {
            (hop.payee, hop.amount_msat): plain_hop.amount_msat
            for variants in self.variants.values()
            for hops in variants[1:]
            for hop, plain_hop in zip(hops, variants[0], strict=True)
        }
        self._plain_amounts_msat |= {
            (hop.payee, hop.amount_msat): hop.amount_msat for hops in self.hops.values() for hop in hops
        }
        ledger_queries = [query for query in self.entries["ledger"] if query["response"]]
        self.ledger_samples = [query for query in ledger_queries if query["arguments"] == ["status"]]
        self.accounts: dict[str, JsonObject] = {
            self.aliases[query["arguments"][1]]: query["response"]
            for query in ledger_queries
            if query["arguments"][0] == "account"
        }
        self.channel_samples = [
            request
            for request in self.successful_requests
            if request["path"] == "/v1/channels" and request["body"] is None
        ]
        # The requests that returned one payment, by idempotency key, or one invoice, by payment hash.
        self.payment_requests: defaultdict[str, list[JsonObject]] = defaultdict(list)
        self.invoice_requests: defaultdict[str, list[JsonObject]] = defaultdict(list)
        for request in self.successful_requests:
            if request["path"].startswith("/v1/payments") and "items" not in request["response"]:
                if self.is_restored_view(request, request["response"]):
                    continue
                if request["body"]:
                    key = request["body"].get("idempotency_key", request["response"]["idempotency_key"])
                else:
                    key = request["path"].split("/")[3]
                self.payment_requests[key].append(request)
            elif request["path"].startswith("/v1/invoices/"):
                self.invoice_requests[request["path"].split("/")[3]].append(request)
        self.unrevealed_hashes = self._find_unrevealed_holds()
        self.checkpoints: dict[str, Checkpoint] = {}
        for entry in self.entries["checkpoint"]:
            self.checkpoints[entry["name"]] = self._build_checkpoint(entry)

    def get_last_checkpoint(self) -> Checkpoint:
        return next(reversed(self.checkpoints.values()))

    def find_paid_hops(self, checkpoint: Checkpoint, intent: JsonObject) -> list[Hop]:
        """Return the variant with the success fee that the sender reports, or the one without prepayments."""
        variants = self.variants[intent["key"]]
        amount_msat = intent["amount_msat"] + checkpoint.get_payment(intent)["success_fee_msat"]
        candidates = [hops for hops in variants if hops[0].amount_msat == amount_msat] or variants[:1]

        # The minimum success fee can give two variants one sum.
        def count_matches(hops: list[Hop]) -> int:
            return sum(
                (forward["amount_msat"], forward["success_fee_msat"]) == (hop.amount_msat, hop.success_fee_msat)
                for hop, plain_hop in zip(hops[:-1], variants[0], strict=False)
                for forward in checkpoint.get_forwards(plain_hop)
            )

        return max(candidates, key=count_matches)

    def sum_splices(self, time: float = math.inf) -> Counter[tuple[str, str]]:
        """Return the deposits less the withdrawals that were confirmed before `time`, by node and peer."""
        sums_msat: Counter[tuple[str, str]] = Counter()
        for splice in self.entries["splice"]:
            if splice["time"] < time and splice["statuses"][0] == 200:
                sums_msat[splice["node"], splice["peer"]] += splice["change_msat"]
        return sums_msat

    def list_splice_sums(self, node: str, peer: str, time: float) -> set[int]:
        """Return each value that the deposits less the withdrawals of `node` can have had by `time`."""
        sums_msat = [0]
        for splice in self.entries["splice"]:
            if (splice["node"], splice["peer"]) == (node, peer):
                sums_msat.append(sums_msat[-1] + splice["change_msat"] * (splice["statuses"][0] == 200))
                if splice["time"] > time:  # The next one has started later.
                    break
        return set(sums_msat)

    def get_disk_fault_times(self, node: str, kind: str = "fault") -> list[float]:
        """Return the start times of the disk faults of `node`, or their end times if `kind` is `fault_end`."""
        return [item["time"] for item in self.entries[kind] if item["daemon"] == node and "_disk" in item["action"]]

    def may_have_lapsed(self, intent: JsonObject) -> bool:
        """Return whether the payment of `intent` failed although its receiver may have revealed the preimage."""
        statuses = (request["response"]["status"] for request in self.payment_requests[intent["key"]])
        is_unrevealed = (
            intent["payment_class"] in UNREVEALED_CLASSES or intent["payment_hash"] in self.unrevealed_hashes
        )
        return not is_unrevealed and "failed" in statuses

    def is_restored_view(self, entry: JsonObject, view: JsonObject) -> bool:
        """Return whether the node lost its disk between the intent of the payment or invoice `view` and `entry`."""
        intent_time = self.intents_by_hash.get(view["payment_hash"], entry)["time"]
        return any(intent_time < time < entry["time"] for time in self.get_disk_fault_times(entry["node"]))

    def _rename_repeats(self) -> None:
        """Replace the generated key of each repeated payment with the lost key, by which the checks find its intent."""
        keys = {repeat["response"]["idempotency_key"]: repeat["key"] for repeat in self.entries["repeat"]}
        views = [event["data"] for event in self.entries["event"] if event["type"] == "payment"]
        views += [repeat["response"] for repeat in self.entries["repeat"]]
        for request in self.successful_requests:
            if request["path"].startswith("/v1/payments"):
                views += request["response"].get("items", [request["response"]])
        for view in views:
            view["idempotency_key"] = keys.get(view["idempotency_key"], view["idempotency_key"])

    def _find_unrevealed_holds(self) -> set[str]:
        """Return the hashes of the holds that wait for a settle request, and had none that can have succeeded."""
        held_hashes = {
            request["response"]["fields"]["payment_hash"]
            for request in self.successful_requests
            if request["path"] == "/v1/invoices" and (request["body"] or {}).get("hold", {}).get("action") == "wait"
        }
        return held_hashes - {
            request["path"].split("/")[3]
            for request in self.entries["request"]
            if request["path"].endswith("/settle") and request["status"] not in (400, 404, 409)
        }

    def _build_checkpoint(self, entry: JsonObject) -> Checkpoint:
        checkpoint = Checkpoint(entry["name"], entry["time"])
        checkpoint.intents = [intent for intent in self.intents if intent["time"] < checkpoint.time]
        for fault in self.entries["fault"]:
            if fault["action"].endswith("_disk") and fault["daemon"] in NODES and fault["time"] < checkpoint.time:
                checkpoint.nodes_with_data_loss.add(fault["daemon"])
        for sample in self.ledger_samples:
            if sample["checkpoint"] == checkpoint.name:
                checkpoint.ledger_status = sample["response"]
        for request in self.successful_requests:
            if request["checkpoint"] == checkpoint.name:
                self._index_response(checkpoint, request)
        if backups := self.checkpoints.get("backups"):
            for key, payments in backups.payments.items():
                if self.hops[key][0].payer in checkpoint.nodes_with_data_loss:
                    checkpoint.payments[key] = payments
                    if (
                        checkpoint.restored_payments.get(key, payments[0])["created_at_ms"]
                        != payments[0]["created_at_ms"]
                    ):
                        checkpoint.repeats[key] = checkpoint.restored_payments.pop(key)
        return checkpoint

    def _index_response(self, checkpoint: Checkpoint, request: JsonObject) -> None:
        node, response = request["node"], request["response"]
        match request["path"].partition("?")[0]:
            case "/v1/getinfo":
                checkpoint.node_info[node] = response
            case "/v1/fees":
                checkpoint.fee_reports[node] = response
            case "/v1/channels":
                checkpoint.channels.update({(node, self.aliases[channel["peer"]]): channel for channel in response})
            case "/v1/invoices":
                checkpoint.invoices.update({invoice["payment_hash"]: invoice for invoice in response["items"]})
            case "/v1/payments":
                for payment in response["items"]:
                    if self.is_restored_view(request, payment):
                        checkpoint.restored_payments[payment["idempotency_key"]] = payment
                    else:
                        checkpoint.payments.setdefault(payment["idempotency_key"], []).append(payment)
            case "/v1/forwards":
                checkpoint.histories.setdefault(node, []).extend(response["items"])
                for forward in response["items"]:
                    amount_msat = self._plain_amounts_msat.get((node, forward["amount_msat"]), forward["amount_msat"])
                    checkpoint.forwards.setdefault((node, forward["incoming_scid"], amount_msat), []).append(forward)

    def filter_by_interval(self, name: str, entries: list[JsonObject]) -> list[JsonObject]:
        """Return those of `entries` that were written during the interval `name`."""
        for interval in self.entries["interval"]:
            if interval["name"] == name:
                return [entry for entry in entries if interval["start_time"] <= entry["time"] <= interval["time"]]
        return []

    def get_tick_bounds(self, time: float) -> tuple[float, float]:
        """Return a lower and an upper bound on the ledger's tick at `time`."""
        earlier_ticks = (sample["response"]["tick"] for sample in self.ledger_samples if sample["time"] <= time)
        later_ticks = (sample["response"]["tick"] for sample in self.ledger_samples if sample["start_time"] >= time)
        return max(earlier_ticks, default=0), min(later_ticks, default=math.inf)
