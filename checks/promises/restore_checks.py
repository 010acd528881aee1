"""Check that a restored node's reports are right, unknown or marked as stale. Yields one message per violation."""

from collections.abc import Iterator

from accounting_checks import compare_values
from record import Checkpoint, Record
from recorder import JsonObject
from recovery_phases import RESTORED_ENDPOINTS

HTLC_COUNTS = ("incoming_htlc_count", "outgoing_htlc_count")


def get_restored_views(record: Record) -> Iterator[tuple[JsonObject, JsonObject]]:
    """Yield each listed or streamed payment and invoice that predates a disk loss of its node, after its entry."""
    views = [(event, event["data"]) for event in record.entries["event"] if event["type"] in ("payment", "invoice")]
    for request in record.successful_requests:
        if request["path"].startswith(("/v1/payments?limit", "/v1/invoices?limit")):
            views += [(request, item) for item in request["response"]["items"]]
    return ((entry, view) for entry, view in views if record.is_restored_view(entry, view))


def check_idle_endpoint(record: Record, truth: Checkpoint, request: JsonObject) -> Iterator[str]:
    """Require the figures of `truth` in a response, unless the response marks them as unconfirmed."""
    node, response = request["node"], request["response"]
    prefix = f"{node} at {request['time']:.3f} s, {request['path']}: confirmed"
    if request["path"] == "/v1/getinfo" and response["is_synced"] and not response["unconfirmed_channel_count"]:
        for name, expected in (("has_lost_data", True), ("channel_count", 1), ("pending_htlc_count", 0)):
            yield from compare_values(f"{prefix} {name}", response[name], expected)
    elif request["path"] in ("/v1/channels", "/v1/peers", "/v1/htlcs"):
        for item in (item for item in response if item["is_confirmed"]):
            if request["path"] == "/v1/channels":
                channel = truth.channels[node, record.aliases[item["peer"]]]
                for name in ("local_balance_msat", "remote_balance_msat", *HTLC_COUNTS):
                    yield from compare_values(f"{prefix} {name}", item[name], channel[name])
            elif request["path"] == "/v1/htlcs" or any(item[name] for name in HTLC_COUNTS):
                yield f"{prefix} HTLC that was resolved before the restore: {item}"


def check_restores(record: Record) -> Iterator[str]:
    if not (after := record.checkpoints.get("restores")):
        return
    for entry, view in get_restored_views(record):
        intent = record.intents_by_hash[view["payment_hash"]]
        if view["status"] in (("failed", "cancelled", "open") if after.is_settled(intent) else ("settled",)):
            yield f"{entry['node']} at {entry['time']:.3f} s: wrong status {view['status']} for {intent['key']}"
    for key, payment in after.restored_payments.items():
        if payment["status"] == "pending":
            yield from compare_values(f"failure_reason of pending {key}", payment["failure_reason"], "outcome_unknown")
    for request in record.filter_by_interval("restores", record.successful_requests):
        node = request["node"]
        if node in RESTORED_ENDPOINTS and request["start_time"] > record.get_disk_fault_times(node, "fault_end")[0]:
            yield from check_idle_endpoint(record, record.checkpoints["backups"], request)
    *_, before = (item for item in record.checkpoints.values() if item.time < record.checkpoints["backups"].time)
    for intent in filter(before.is_settled, before.intents):
        key, payment_hash = intent["key"], intent["payment_hash"]
        if intent["route"][0] in RESTORED_ENDPOINTS and after.restored_payments.get(key) != before.get_payment(intent):
            yield f"the backup did not preserve the payment {key}"
        if (
            intent["route"][-1] in RESTORED_ENDPOINTS
            and after.invoices.get(payment_hash) != before.invoices[payment_hash]
        ):
            yield f"the backup did not preserve the invoice of {key}"
