"""Payments whose requests reach both processes of a node, and swaps."""

import hashlib
import random
import time
from collections.abc import Callable
from dataclasses import dataclass

from client import Client
from payments import MANUAL_HOLD, Payment, is_pending, prepare_payment
from recorder import JsonObject
from topology import EXPIRY_DELTA_TICKS, LONG_EXPIRY_TICKS


def get_second_machine(client: Client, node: str) -> str:
    """Return the machine of the second process of `node`, or that of its only one."""
    return client.network.second_machines.get(node, client.network.machines[node]).name


def run_mirrored_payment(client: Client, payment_class: str, sender: str, receiver: str, variation: float) -> None:
    """Send one request to both processes of the sender, as a client does that fails over."""
    generator = random.Random(variation)
    hold = {"duration_ms": generator.choice((0, 300, 1000)), "action": "settle"}
    payment = prepare_payment(client, payment_class, sender, receiver, {"hold": hold}, is_endorsed=True)
    for is_second in generator.sample((False, True), 2):
        name = get_second_machine(client, sender) if is_second else sender
        client.send_request(name, "/v1/payments?wait=false", payment.request)
        time.sleep(generator.choice((0, 0.3, 2)))
    payment.complete_payment()


def run_contested_payment(client: Client, payment_class: str, sender: str, receiver: str, variation: float) -> None:
    """Settle a hold at one process of the receiver, and cancel it at the other."""
    generator = random.Random(variation)
    payment = prepare_payment(client, payment_class, sender, receiver, MANUAL_HOLD)
    payment.start_payment()
    payment.wait_for_acceptance()
    time.sleep(generator.uniform(0, 8))
    names = generator.sample((receiver, get_second_machine(client, receiver)), 2)
    for name, action in zip(names, generator.sample(("settle", "cancel"), 2), strict=True):
        client.send_request(name, f"{payment.invoice_path}/{action}", {})
    payment.complete_payment()


def is_accepted(payment: Payment) -> bool:
    response = payment.client.retry_request(payment.receiver, payment.invoice_path)
    return response.status == 200 and response.body["status"] == "accepted"


@dataclass(frozen=True)
class Swap:
    """The initiator pays `first`, and the responder pays `second`."""

    first: Payment
    second: Payment
    settle_request: JsonObject

    def send_second_leg(self) -> None:
        keys = [leg.request["idempotency_key"] for leg in (self.second, self.first)]
        self.first.client.recorder.write_entry("swap", keys=keys)
        self.second.start_payment()
        self.second.wait_for_acceptance()

    def reveal_preimage(self) -> None:
        leg = self.second
        leg.client.retry_request(leg.receiver, f"{leg.invoice_path}/settle", self.settle_request)


def start_swap(
    client: Client, initiator: str, responder: str, generator: random.Random, *, requests_attempt_lock: bool
) -> Swap:
    """Prepare two equal payments with one hash, whose expiries differ by at most one delta, and send the first."""
    preimage = generator.randbytes(32)
    options = MANUAL_HOLD | ({} if requests_attempt_lock else {"payment_hash": hashlib.sha256(preimage).hexdigest()})
    expiry_ticks = LONG_EXPIRY_TICKS - generator.randint(1, EXPIRY_DELTA_TICKS)
    second = prepare_payment(client, "swap", responder, initiator, options, expiry_ticks=expiry_ticks)
    options = MANUAL_HOLD | {name: second.invoice_fields[name] for name in ("payment_hash", "amount_msat")}
    first = prepare_payment(client, "swap", initiator, responder, options)
    first.start_payment()
    first.wait_for_acceptance()
    return Swap(first, second, {} if requests_attempt_lock else {"preimage": preimage.hex()})


def run_swap(client: Client, _payment_class: str, initiator: str, responder: str, variation: float) -> None:
    generator = random.Random(variation)
    swap = start_swap(client, initiator, responder, generator, requests_attempt_lock=generator.random() < 0.3)
    first, second = swap.first, swap.second
    if not is_accepted(first):
        return
    swap.send_second_leg()
    if not all(map(is_accepted, (second, first))):
        second.cancel_reserved_invoice()
        first.cancel_reserved_invoice()
        return
    swap.reveal_preimage()
    path = f"/v1/payments/{second.request['idempotency_key']}"
    client.wait_until(lambda: not is_pending(client.retry_request(responder, path)), f"the result of {path}")
    # The responder's client knows the preimage only if its node reports it.
    if learned_preimage := client.retry_request(responder, path).body.get("preimage"):
        time.sleep(generator.uniform(0, 4))
        client.retry_request(responder, f"{first.invoice_path}/settle", {"preimage": learned_preimage})


def run_default_payment(client: Client, payment_class: str, sender: str, receiver: str, _variation: float) -> None:
    """Pay with the wallet's default route, expiry and endorsement."""
    request = prepare_payment(client, payment_class, sender, receiver, {}).request
    client.retry_request(sender, "/v1/payments", {name: request[name] for name in ("invoice", "idempotency_key")})


PAYMENT_RUNNERS: dict[str, Callable[[Client, str, str, str, float], None]] = {
    "mirrored": run_mirrored_payment,
    "contested": run_contested_payment,
    "swap": run_swap,
    "default": run_default_payment,
}
