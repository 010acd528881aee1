"""The behaviour of the sender and the receiver for each class of payment."""

import hashlib
import itertools
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace

from client import Client, Response
from recorder import JsonObject
from topology import (
    HUBS,
    LONG_EXPIRY_TICKS,
    MAX_RESERVATION_MARGIN_TICKS,
    NODES,
    ROUTE_DELTA_TICKS,
    Hop,
    compute_hops,
    find_route,
)

MANUAL_HOLD: JsonObject = {"hold": {"duration_ms": 60_000, "action": "wait"}}
# A forward has no payment hash, so a distinct amount identifies its payment. The step exceeds a route's fees.
AMOUNTS_MSAT = itertools.count(1_000_000, 10_007)
# A whole route then expires within the longest outage of the phase `shared_invoices`.
SHARED_EXPIRY_TICKS = 40


def is_pending(response: Response) -> bool:
    is_known = response.status == 200 and response.body["failure_reason"] != "outcome_unknown"
    return is_known and response.body["status"] == "pending"


def is_cancellation_delayed(response: Response) -> bool:
    return response.status == 200 and response.body["status"] == "open"


def is_cancellation_answered(response: Response) -> bool:
    return 0 < response.status < 500 and not is_cancellation_delayed(response)


@dataclass(frozen=True)
class Payment:
    client: Client
    sender: str
    receiver: str
    invoice_fields: JsonObject
    request: JsonObject

    @property
    def invoice_path(self) -> str:
        return f"/v1/invoices/{self.invoice_fields['payment_hash']}"

    def compute_hops(self) -> list[Hop]:
        return compute_hops(find_route(self.sender, self.receiver), self.invoice_fields["amount_msat"])

    def record_intent(self, payment_class: str) -> None:
        self.client.payment_requests[self.request["idempotency_key"]] = self.request
        self.client.recorder.write_entry(
            "intent",
            key=self.request["idempotency_key"],
            payment_class=payment_class,
            route=find_route(self.sender, self.receiver),
            amount_msat=self.invoice_fields["amount_msat"],
            payment_hash=self.invoice_fields["payment_hash"],
            expiry_tick=self.request["expiry_tick"],
            # An invoice of 0.1.0 has no `lock_kind`, and always a plain lock.
            has_plain_lock=payment_class == "swap" or self.invoice_fields.get("lock_kind", "plain") == "plain",
        )

    def start_payment(self) -> None:
        self.client.retry_request(self.sender, "/v1/payments?wait=false", self.request)

    def complete_payment(self) -> None:
        self.client.retry_request(self.sender, "/v1/payments", self.request)

    def settle_invoice(self) -> None:
        self.client.retry_request(self.receiver, f"{self.invoice_path}/settle", {})

    def cancel_invoice(self) -> None:
        client, path = self.client, f"{self.invoice_path}/cancel"
        client.wait_until(
            lambda: is_cancellation_answered(client.send_request(self.receiver, path, {})),
            f"a response to {path} from {self.receiver} with a status other than open",
        )

    def cancel_reserved_invoice(self) -> None:
        """Repeat `cancel`. Its timeout starts once the invoice is not reserved, or the reservation must have ended."""
        client, path = self.client, f"{self.invoice_path}/cancel"
        end_tick = self.request["expiry_tick"] + ROUTE_DELTA_TICKS + MAX_RESERVATION_MARGIN_TICKS
        response = client.send_request(self.receiver, path, {})
        while is_cancellation_delayed(response) and client.ledger_tick < end_tick:
            client.wait_for_tick(client.ledger_tick + 1)
            response = client.send_request(self.receiver, path, {})
        if not is_cancellation_answered(response):
            self.cancel_invoice()

    def expect_status(self, status: str) -> None:
        """Record the only final status that the documentation allows for this payment."""
        self.client.recorder.write_entry("expectation", key=self.request["idempotency_key"], status=status)

    def is_accepted_or_resolved(self) -> bool:
        invoice = self.client.retry_request(self.receiver, self.invoice_path)
        if invoice.status != 200 or invoice.body["status"] != "open":
            return True
        payment = self.client.retry_request(self.sender, f"/v1/payments/{self.request['idempotency_key']}")
        return not is_pending(payment)

    def wait_for_acceptance(self) -> None:
        self.client.wait_until(self.is_accepted_or_resolved, f"the acceptance of {self.invoice_path}")


def prepare_payment(
    client: Client,
    payment_class: str,
    sender: str,
    receiver: str,
    invoice_options: JsonObject,
    *,
    expiry_ticks: int = LONG_EXPIRY_TICKS,
    is_endorsed: bool = False,
) -> Payment:
    """Create an invoice and record the intent to pay it. `invoice_options` overrides the invoice request's fields."""
    distinct_amount_msat = next(AMOUNTS_MSAT)
    invoice_request = {"amount_msat": distinct_amount_msat, **invoice_options}
    response = client.retry_request(receiver, "/v1/invoices", invoice_request)
    if response.status == 200:
        invoice, fields = response.body["invoice"], response.body["fields"]
    elif "payment_hash" in invoice_options:
        # An earlier request created the invoice, and its response was lost.
        view = client.fetch_json(receiver, f"/v1/invoices/{invoice_options['payment_hash']}")
        time_names = ("accepted_at_ms", "resolved_at_ms", "detached_at_ms", "htlc_expiry_tick", "hold_deadline_ms")
        state_names = ("index", "status", *time_names)
        invoice = fields = {name: value for name, value in view.items() if name not in state_names}
    else:
        raise RuntimeError(f"{receiver} rejected the invoice request {invoice_request}: {response}")
    request = {
        "invoice": invoice,
        "idempotency_key": f"{payment_class}-{distinct_amount_msat}",
        "endorsed": is_endorsed,
        "expiry_tick": client.ledger_tick + expiry_ticks,
    }
    if payment_class not in ("ordinary", "repeated", "shared"):
        request["route"] = [client.network.node_ids[node] for node in find_route(sender, receiver)[1:]]
    payment = Payment(client, sender, receiver, fields, request)
    payment.record_intent(payment_class)
    return payment


def run_shared_payment(client: Client, sender: str, receiver: str, variation: float) -> None:
    """Have `sender` and two other nodes pay one invoice at about the same time."""
    generator = random.Random(variation)
    hold = {"duration_ms": generator.choice((0, 300, 1500)), "action": "settle"}
    first = prepare_payment(client, "shared", sender, receiver, {"hold": hold}, expiry_ticks=SHARED_EXPIRY_TICKS)
    payments = [first]
    for payer in generator.sample([node for node in NODES if node not in (*HUBS, sender, receiver)], 2):
        request = {**first.request, "idempotency_key": f"{first.request['idempotency_key']}-{payer}"}
        payments.append(replace(first, sender=payer, request=request))
        payments[-1].record_intent("shared")
    with ThreadPoolExecutor(len(payments)) as executor:
        futures = []
        for payment in payments:
            futures.append(executor.submit(payment.complete_payment))
            time.sleep(generator.choice((0, 0, 0.2, 1)))
        for future in futures:
            future.result()
    client.retry_request(receiver, first.invoice_path)


def start_accepted_hold(client: Client, payment_class: str, sender: str, receiver: str) -> Payment:
    payment = prepare_payment(client, payment_class, sender, receiver, MANUAL_HOLD)
    payment.start_payment()
    payment.wait_for_acceptance()
    return payment


@contextmanager
def hold_payments(client: Client, sender: str, receiver: str) -> Iterator[tuple[Payment, Payment, Payment]]:
    """Keep one invoice open and two accepted until the block exits. Then pay, settle and cancel one each."""
    unpaid = prepare_payment(client, "ordinary", sender, receiver, {})
    held, cancelled = (start_accepted_hold(client, name, sender, receiver) for name in ("held", "cancelled"))
    yield unpaid, held, cancelled
    held.settle_invoice()
    cancelled.cancel_invoice()
    for payment in (unpaid, held, cancelled):
        payment.complete_payment()


def run_payment(client: Client, payment_class: str, sender: str, receiver: str, variation: float) -> None:
    """Run one payment to its result. `variation`, from 0 to 1, selects its hold time, expiry or endorsement."""
    if payment_class == "shared":
        run_shared_payment(client, sender, receiver, variation)
        return
    preimage = hashlib.sha256(repr(variation).encode()).digest()
    invoice_options: dict[str, JsonObject] = {
        "held": {**MANUAL_HOLD, "payment_hash": hashlib.sha256(preimage).hexdigest()},
        "cancelled": MANUAL_HOLD,
        "timeout": MANUAL_HOLD,
        "near_expiry": {"hold": {"duration_ms": int(1500 * variation), "action": "settle"}},
        "quick_jam": {"hold": {"duration_ms": 0, "action": "fail"}},
    }
    payment = prepare_payment(
        client,
        payment_class,
        sender,
        receiver,
        invoice_options.get(payment_class, {}),
        expiry_ticks=18 if payment_class in ("timeout", "near_expiry") else LONG_EXPIRY_TICKS,
        is_endorsed=payment_class in ("ordinary", "repeated") or (payment_class == "quick_jam" and variation < 0.5),
    )
    if payment_class in ("held", "cancelled"):
        payment.start_payment()
        payment.wait_for_acceptance()
        time.sleep(2 * variation)
        if payment_class == "held":
            client.retry_request(receiver, f"{payment.invoice_path}/settle", {"preimage": preimage.hex()})
        else:
            payment.cancel_invoice()
    elif payment_class == "repeated":
        with ThreadPoolExecutor(3) as executor:
            for future in [executor.submit(payment.complete_payment) for _ in range(3)]:
                future.result()
        time.sleep(2 * variation)
    payment.complete_payment()
    if payment_class != "quick_jam":
        client.retry_request(receiver, payment.invoice_path)


def repeat_request(client: Client, sender: str, request: JsonObject) -> None:
    """Repeat `request` at the restored `sender`, which must refuse a key that it has lost. Then omit that key."""
    key = request["idempotency_key"]
    if client.retry_request(sender, f"/v1/payments/{key}").status == 404:
        response = client.retry_request(sender, "/v1/payments", request)
        if response.status != 409:
            raise RuntimeError(f"{sender} did not refuse the lost idempotency_key {key}: {response.body}")
        request = {name: value for name, value in request.items() if name != "idempotency_key"}
    client.recorder.write_entry("repeat", key=key, response=client.fetch_json(sender, "/v1/payments", request))
