"""The promise checks that apply to an upgrade, and those that only an upgrade needs."""

import hashlib
import json
from collections.abc import Iterator
from pathlib import Path

from accounting_checks import compare_values
from check import FAULT_CHECKS
from record import Record
from recorder import JsonObject
from verdicts import CheckSuite

# The run has no jam and no full channel, and it closes a channel before its last phase.
OMITTED_CHECKS = ("channel_limits", "jamming_resistance", "free_timeouts")
# Each of these fields identifies one type: a payment, an invoice, a forward, a policy and a peer's limits.
TYPE_FIELDS = ("attempt_count", "accepted_at_ms", "received_at_ms", "cltv_expiry_delta", "max_outgoing_msat")


class OldFieldFilter:
    """Drops the fields that the new binary adds to a view, so that the views of both binaries can be compared."""

    def __init__(self) -> None:
        self._old_field_names: dict[str, set[str]] = {}

    def filter_object(self, value: JsonObject) -> JsonObject:
        """The first object of each type must come from the old binary."""
        if "remedy" in value:
            return {"rule": value["rule"]}  # The rest of an explanation is text that is not stored.
        for type_field in TYPE_FIELDS:
            if type_field in value:
                names = self._old_field_names.setdefault(type_field, set(value))
                return {name: field for name, field in value.items() if name in names}
        return value


class SwapLegRenamer:
    """Gives the second leg of each swap a preimage and a hash of its own, because the checks identify invoices by hash."""

    def __init__(self, record_file: Path) -> None:
        with record_file.open() as file:
            entries = [entry for line in file if (entry := json.loads(line))["kind"] in ("intent", "swap", "request")]
        keys = {entry["keys"][0] for entry in entries if entry["kind"] == "swap"}
        self._legs = [entry for entry in entries if entry["kind"] == "intent" and entry["key"] in keys]
        self._preimages = {
            entry["path"].split("/")[3]: bytes.fromhex(entry["body"]["preimage"])
            for entry in entries
            if entry["kind"] == "request" and entry["path"].endswith("/settle") and "preimage" in entry["body"]
        }

    def rename_leg(self, entry: JsonObject) -> JsonObject:
        """Return any nested object unchanged."""
        if entry.get("kind") not in ("intent", "request", "event"):
            return entry
        subject = entry.get("path", f"/v1/{entry.get('type')}")
        for leg in self._legs:
            node = leg["route"][0 if subject.startswith("/v1/payment") else -1]
            if entry == leg or (entry.get("node") == node and subject.startswith(("/v1/payment", "/v1/invoice"))):
                preimage = self._preimages[leg["payment_hash"]]
                text = json.dumps(entry).replace(preimage.hex(), preimage[::-1].hex())
                entry = json.loads(text.replace(leg["payment_hash"], hashlib.sha256(preimage[::-1]).hexdigest()))
        return entry


def load_upgrade_record(record_file: Path) -> Record:
    """Parse `record_file`. An attempt with a plain lock by a binary without reservations has one first hop."""
    field_filter, renamer = OldFieldFilter(), SwapLegRenamer(record_file)
    record = Record(record_file, lambda value: renamer.rename_leg(field_filter.filter_object(value)))
    for checkpoint in record.checkpoints.values():
        checkpoint.unreserved_keys = {key for entry in record.entries["unreserved_attempts"] for key in entry["keys"]}
    return record


def check_migrated_state(record: Record) -> Iterator[str]:
    """Compare each node's last answers from the old binary with its first ones from the new binary."""
    for old_entry, new_entry in zip(record.entries["old_state"], record.entries["new_state"], strict=False):
        for node, old in old_entry["state"].items():
            new = new_entry["state"][node]
            for name in ("has_lost_data", "is_stale"):
                yield from compare_values(f"{name} of {node}", new["getinfo"].get(name, False), False)
            for name, old_total in old["getinfo"]["totals"].items():
                if (new_total := new["getinfo"]["totals"].get(name, -1)) < old_total:
                    yield f"{name} of {node} decreased from {old_total} to {new_total}"
            for resource, key, name in (("channels", "scid", "policy"), ("peers", "node_id", "limits")):
                actual, expected = ({item[key]: item[name] for item in state[resource]} for state in (new, old))
                yield from compare_values(f"{name} of the {resource} of {node}", actual, expected)


def count_upgrade_events(record: Record) -> dict[str, int]:
    checkpoint = record.checkpoints["backups"]
    counts = {"requests": len(record.entries["request"]), "payments": len(record.intents)}
    for age in ("old", "new"):
        states = record.entries[f"{age}_state"][0]["state"].values()
        for name in ("pending_htlc_count", "pending_payment_count"):
            counts[f"{name} of the {age} binary"] = sum(state["getinfo"][name] for state in states)
        counts[f"closing channel ends of the {age} binary"] = sum(
            channel["state"] == "closing" for state in states for channel in state["channels"]
        )
    for status in ("settled", "failed", "local_failed"):
        forwards = record.checkpoints["history"].histories["hub1"]
        counts[f"{status} forwards of the old binary"] = sum(forward["status"] == status for forward in forwards)
    new_intents = [intent for intent in checkpoint.intents if intent["time"] > record.entries["new_state"][0]["time"]]
    counts["new payments settled"] = sum(map(checkpoint.is_settled, new_intents))
    counts["swaps"] = len(record.entries["swap"])
    counts["restores of old backups"] = sum(fault["action"] == "restored_disk" for fault in record.entries["fault"])
    return counts


UPGRADE_SUITE = CheckSuite(
    {name: check for name, check in FAULT_CHECKS.items() if name not in OMITTED_CHECKS}
    | {"migrated_state": check_migrated_state},
    count_upgrade_events,
)
