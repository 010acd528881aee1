"""Index a record of the scenario `ownership` by phase, and derive which payments were made."""

from collections import defaultdict
from dataclasses import dataclass, field

from outage_checks import Reports
from record import Checkpoint, Record
from recorder import JsonObject

# A payment or an invoice, after the request or the event that returned it.
Observation = tuple[JsonObject, JsonObject]


@dataclass
class Phase:
    """The time from the previous checkpoint to `checkpoint`, and the state at its end."""

    name: str
    checkpoint: Checkpoint
    intents: list[JsonObject]
    nodes_with_data_loss: set[str]
    accounts: dict[str, JsonObject] = field(default_factory=dict)
    payments: dict[str, JsonObject] = field(default_factory=dict)  # By idempotency key.
    invoices: dict[tuple[str, str], JsonObject] = field(default_factory=dict)  # By receiver and payment hash.

    def get_payment(self, intent: JsonObject) -> JsonObject:
        return self.payments.get(intent["key"], {"status": "absent"})

    def get_invoice(self, intent: JsonObject) -> JsonObject:
        return self.invoices.get((intent["route"][-1], intent["payment_hash"]), {"status": "absent"})

    def compute_funds(self, node: str) -> int:
        """Return the node's ledger balance before ledger fees, plus its balances in unclosed channels."""
        channels = (channel for end, channel in self.checkpoint.channels.items() if end[0] == node)
        channel_msat = sum(channel["local_balance_msat"] for channel in channels if channel["state"] != "closed")
        return int(channel_msat + self.accounts[node]["balance_msat"] + self.accounts[node]["fee_paid_msat"])

    def compute_upfront_income(self, node: str) -> int:
        totals = self.checkpoint.node_info[node]["totals"]
        return int(totals["upfront_fee_earned_msat"] - totals["upfront_fee_paid_msat"])


class History:
    def __init__(self, record: Record) -> None:
        self.intents = {intent["key"]: intent for intent in record.intents}
        phases: dict[str, Phase] = {}
        start_time = 0.0
        for name, checkpoint in record.checkpoints.items():
            faults = (fault for fault in record.entries["fault"] if start_time < fault["time"] < checkpoint.time)
            nodes = {fault["daemon"] for fault in faults if fault["action"].endswith("_disk")}
            intents = [intent for intent in checkpoint.intents if intent["time"] > start_time]
            phases[name] = Phase(name, checkpoint, intents, nodes)
            start_time = checkpoint.time
        self.phases = list(phases.values())
        self.phases_by_key = {intent["key"]: phase for phase in self.phases for intent in phase.intents}
        for query in record.entries["ledger"]:
            if query["arguments"][0] == "account" and query["response"] and query["checkpoint"] in phases:
                phases[query["checkpoint"]].accounts[record.aliases[query["arguments"][1]]] = query["response"]
        self._payment_views: defaultdict[str, list[Observation]] = defaultdict(list)
        self._invoice_views: defaultdict[tuple[str, str], list[Observation]] = defaultdict(list)
        for entry, view in sorted(Reports(record).views, key=lambda observation: observation[0]["time"]):
            phase = phases.get(entry.get("checkpoint", ""))
            if key := view.get("idempotency_key"):
                self._payment_views[key].append((entry, view))
                if phase:
                    phase.payments[key] = view
            else:
                self._invoice_views[entry["node"], view["payment_hash"]].append((entry, view))
                if phase:
                    phase.invoices[entry["node"], view["payment_hash"]] = view

    def get_payment_views(self, intent: JsonObject) -> list[Observation]:
        return self._payment_views[intent["key"]]

    def get_invoice_views(self, intent: JsonObject) -> list[Observation]:
        return self._invoice_views[intent["route"][-1], intent["payment_hash"]]

    def is_paid(self, intent: JsonObject) -> bool:
        """Return the sender's result, or the receiver's if the sender lost data in the phase of `intent`."""
        has_sender_lost_data = intent["route"][0] in self.phases_by_key[intent["key"]].nodes_with_data_loss
        views = self.get_invoice_views(intent) if has_sender_lost_data else self.get_payment_views(intent)
        return any(view["status"] == "settled" for _, view in views)
