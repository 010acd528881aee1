"""Payments whose requests reach both processes of a node, and swaps."""

import hashlib
import random
import time
from collections.abc import Callable

from client import Client
from payments import MANUAL_HOLD, Payment, is_pending, prepare_payment
from topology import EXPIRY_DELTA_TICKS, LONG_EXPIRY_TICKS

# A swap's initiator reveals the preimage only while this much time remains, which exceeds every fault under swaps.
MIN_SWAP_TICKS = LONG_EXPIRY_TICKS * 3 // 4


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


def run_swap(client: Client, payment_class: str, initiator: str, responder: str, variation: float) -> None:
    """Exchange two equal payments with one hash, whose expiries differ by less than one expiry delta."""
    generator = random.Random(variation)
    preimage = generator.randbytes(32)
    options = {**MANUAL_HOLD, "payment_hash": hashlib.sha256(preimage).hexdigest()}
    first = prepare_payment(client, payment_class, initiator, responder, options)
    first.start_payment()
    first.wait_for_acceptance()
    if not is_accepted(first):
        return
    options["amount_msat"] = first.invoice_fields["amount_msat"]
    expiry_ticks = first.request["expiry_tick"] - generator.randrange(EXPIRY_DELTA_TICKS) - client.ledger_tick
    second = prepare_payment(client, payment_class, responder, initiator, options, expiry_ticks=expiry_ticks)
    second.start_payment()
    second.wait_for_acceptance()
    legs = (second, first)
    if not all(map(is_accepted, legs)) or second.request["expiry_tick"] - client.ledger_tick < MIN_SWAP_TICKS:
        for leg in legs:
            leg.cancel_invoice()
        return
    client.recorder.write_entry("swap", keys=[leg.request["idempotency_key"] for leg in legs])
    client.retry_request(initiator, f"{second.invoice_path}/settle", {"preimage": preimage.hex()})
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
