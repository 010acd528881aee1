"""A shop that creates one invoice for each order, and delivers each paid order exactly once.

The deliveries and the position in the node's feed of settlements are in one SQLite database, and change in one
transaction. The shop, its node, or both may therefore crash at any time.
"""

import argparse
import http.client
import json
import sqlite3
import sys
import time
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict, cast

# A request to a paused primary ends only by its timeout, which must exceed the node's wait.
WAIT_TIMEOUT_MS = 1000
REQUEST_TIMEOUT_SECONDS = 3
RETRY_DELAY_SECONDS = 0.1
MAX_OUTAGE_SECONDS = 300

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS feed (id INTEGER PRIMARY KEY CHECK (id = 0), next_index INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS deliveries (
    payment_hash TEXT PRIMARY KEY,
    label TEXT NOT NULL,
    amount_msat INTEGER NOT NULL,
    seen_count INTEGER NOT NULL DEFAULT 1
);
INSERT OR IGNORE INTO feed VALUES (0, 0);
"""
# The feed repeats a settlement only after the node has lost data. The primary key makes that harmless.
INSERT_DELIVERY = """
INSERT INTO deliveries (payment_hash, label, amount_msat) VALUES (:payment_hash, :label, :received_msat)
ON CONFLICT (payment_hash) DO UPDATE SET seen_count = seen_count + 1
"""


class CreatedInvoice(TypedDict):
    invoice: str


class Settlement(TypedDict):
    payment_hash: str
    label: str | None
    received_msat: int


class SettlementPage(TypedDict):
    items: list[Settlement]
    next_index: int
    warnings: list[str]


class ApiError(Exception):
    """The node rejected the request, and repeating it does not help."""


@dataclass
class Node:
    urls: list[str]
    """Of the node, or of both members of a pair. The one that has last answered comes first."""
    token: str

    def create_invoice(self, label: str, amount_msat: int) -> str:
        """Return the text of the invoice with `label`, which is created at most once."""
        body = {"label": label, "amount_msat": amount_msat}
        return cast(CreatedInvoice, self.send_request("/v1/invoices", body))["invoice"]

    def wait_for_settlements(self, settle_index: int) -> SettlementPage:
        path = f"/v1/invoices?settle_index={settle_index}&limit=1000&wait=true&timeout_ms={WAIT_TIMEOUT_MS}"
        return cast(SettlementPage, self.send_request(path))

    def send_request(self, path: str, body: object = None) -> object:
        """Send an idempotent request to each URL in turn, until one answers for the node."""
        data = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + MAX_OUTAGE_SECONDS
        while True:
            url = self.urls[0].rstrip("/") + path
            request = urllib.request.Request(url, data, headers={"Authorization": f"Bearer {self.token}"})
            try:
                with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
                    return json.load(response)
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                    raise ApiError(json.load(error)["message"]) from error
                if time.monotonic() > deadline:
                    raise ConnectionError(f"no answer from {' or '.join(self.urls)}: {error}") from error
            self.urls.append(self.urls.pop(0))
            time.sleep(RETRY_DELAY_SECONDS)


def deliver_orders(node: Node, database: sqlite3.Connection) -> None:
    database.executescript(SCHEMA)
    (next_index,) = database.execute("SELECT next_index FROM feed").fetchone()
    while True:
        page = node.wait_for_settlements(next_index)
        for warning in page["warnings"]:
            print(f"check the undelivered orders by their labels: {warning}", file=sys.stderr)
        next_index = page["next_index"]
        # Anybody can pay the node without an order, by a keysend.
        orders = [settlement for settlement in page["items"] if settlement["label"] is not None]
        with database:
            database.executemany(INSERT_DELIVERY, orders)
            database.execute("UPDATE feed SET next_index = ?", (next_index,))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", action="append", required=True, help="the node's API; repeat it for a standby")
    parser.add_argument("--token-file", type=Path, required=True, help="invoice.token")
    commands = parser.add_subparsers(dest="command", required=True)
    order = commands.add_parser("order", help="print the invoice of an order")
    order.add_argument("label")
    order.add_argument("amount_msat", type=int)
    deliver = commands.add_parser("deliver", help="add each paid order to the table deliveries, until it is stopped")
    deliver.add_argument("database_file", type=Path)
    arguments = parser.parse_args()

    try:
        node = Node(arguments.url, arguments.token_file.read_text().strip())
        if arguments.command == "order":
            print(node.create_invoice(arguments.label, arguments.amount_msat))
        else:
            deliver_orders(node, sqlite3.connect(arguments.database_file))
    except (ApiError, OSError, sqlite3.Error) as error:
        print(f"error: {error}", file=sys.stderr)
        return 3 if isinstance(error, ConnectionError) else 2
    except KeyboardInterrupt:
        pass
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
