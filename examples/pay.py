"""Create an invoice on one Sablewire node and pay it from another."""

import argparse
import http.client
import json
import sys
import time
import urllib.error
import urllib.request
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypedDict, cast

MAX_TRY_COUNT = 30


class Invoice(TypedDict):
    invoice: str


class Payment(TypedDict):
    status: Literal["pending", "settled", "failed"]
    success_fee_msat: int
    upfront_fee_msat: int
    preimage: str | None
    failure_reason: str | None


class ApiError(Exception):
    """The node rejected the request, and repeating it does not help."""


@dataclass(frozen=True)
class Node:
    url: str
    token_file: Path

    def create_invoice(self, amount_msat: int) -> str:
        body = {"amount_msat": amount_msat}
        return cast(Invoice, self.post_json("/v1/invoices", body))["invoice"]

    def pay_invoice(self, invoice: str, idempotency_key: str) -> Payment:
        """Wait for the result. `idempotency_key` makes a repeated request safe."""
        body = {"invoice": invoice, "idempotency_key": idempotency_key}
        return cast(Payment, self.post_json("/v1/payments", body))

    def post_json(self, path: str, body: object) -> object:
        """Send `body`, and send it again while the node is restarting."""
        token = self.token_file.read_text().strip()
        request = urllib.request.Request(
            self.url.rstrip("/") + path,
            data=json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {token}"},
        )
        last_error: Exception | None = None
        for _ in range(MAX_TRY_COUNT):
            try:
                with urllib.request.urlopen(request, timeout=60) as response:
                    return json.load(response)
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                    message = json.load(error)["message"]
                    if last_error is None:
                        raise ApiError(message) from error
                    raise ConnectionError(f"an earlier try may have had an effect: {message}") from error
                last_error = error
                time.sleep(1)
        raise ConnectionError(f"no answer from {self.url}") from last_error


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sender_url")
    parser.add_argument("sender_token_file", type=Path)
    parser.add_argument("receiver_url")
    parser.add_argument("receiver_token_file", type=Path)
    parser.add_argument("amount_msat", type=int)
    arguments = parser.parse_args()

    sender = Node(arguments.sender_url, arguments.sender_token_file)
    receiver = Node(arguments.receiver_url, arguments.receiver_token_file)
    invoice = receiver.create_invoice(arguments.amount_msat)
    idempotency_key = str(uuid.uuid4())
    print(f"paying {invoice} with idempotency_key {idempotency_key}", file=sys.stderr)
    try:
        payment = sender.pay_invoice(invoice, idempotency_key)
    except ConnectionError as error:
        print(f"the outcome is unknown; repeat the request with that key: {error}", file=sys.stderr)
        return 4
    print(json.dumps(payment, indent=2))
    # A payment stays pending only if a data loss hides its result. It may have been paid.
    return {"settled": 0, "failed": 3, "pending": 4}[payment["status"]]


if __name__ == "__main__":
    raise SystemExit(main())
