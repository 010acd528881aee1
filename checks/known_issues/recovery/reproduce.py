"""Directed schedules on the route sender - forwarder - receiver.

`reproduce.py CASE` exits with 1 if the wrong result occurs, and with 2 if the schedule cannot be completed.
"""

import argparse
import sys
import time
import traceback
from collections.abc import Callable
from typing import Any

from network import AMOUNT_MSAT, Json, Network, wait_until

ROUTE = [("sender", "forwarder"), ("forwarder", "receiver")]
DEFAULT_OPTIONS: Json = {"channels": ROUTE + [("other", "receiver")], "dispute_window_ticks": 600}
CASE_OPTIONS: dict[str, Json] = {}
CaseMethod = Callable[["Case"], bool]


def set_options(**options: Any) -> Callable[[CaseMethod], CaseMethod]:
    """Overrides arguments of `Network` for one case."""

    def register_options(method: CaseMethod) -> CaseMethod:
        CASE_OPTIONS[method.__name__] = options
        return method

    return register_options


class Case(Network):
    """Each reproduce_* method returns whether it observed the wrong result."""

    invoice_path = f"invoices/{bytes(32).hex()}"

    def start_network(self) -> None:
        super().start_network()
        self.initial_funds = {name: self.get_funds(name) for name in self.nodes}

    def count_gain(self, name: str) -> int:
        """Returns the node's gain in units of AMOUNT_MSAT, which rounds the fees to 0."""
        return round((self.get_funds(name) - self.initial_funds[name]) / AMOUNT_MSAT)

    def create_invoice(self, is_held: bool = False) -> None:
        hold = {"action": "wait", "duration_ms": 3000} if is_held else None
        self.invoice = self.call_api("receiver", "invoices", {"amount_msat": AMOUNT_MSAT, "hold": hold})
        self.invoice_path = f"invoices/{self.invoice['fields']['payment_hash']}"

    def pay_invoice(self, name: str = "sender", query: str = "", timeout_s: float = 20) -> Json:
        return self.call_api(
            name, f"payments{query}", {"invoice": self.invoice["invoice"], "idempotency_key": "key"}, timeout_s
        )

    def get_invoice_status(self) -> str:
        return wait_until(lambda: self.call_api("receiver", self.invoice_path))["status"]

    def restore_node(self, name: str, backup: Json) -> None:
        self.replace_disk(name, backup)
        self.start_processes(name)
        wait_until(lambda: self.call_api(name, "getinfo").get("is_synced"))

    def wait_until_idle(self) -> None:
        wait_until(lambda: all(map(self.is_idle, self.nodes)), 60, is_required=False)
        time.sleep(1)

    def create_pending_late_settle(self) -> None:
        """All three nodes are down past the expiry. The sender returns with its settle after the forwarder has detached the HTLC."""
        self.empty_account("forwarder", "other")
        self.create_invoice()
        self.pay_invoice()
        self.kill_processes("sender", "forwarder", "receiver")
        time.sleep(9)
        self.start_processes("forwarder", "receiver")
        time.sleep(2 + self.max_stall_ticks * 0.055)
        self.start_processes("sender")
        wait_until(
            lambda: (
                self.call_api("forwarder", "getinfo").get("pending_late_settle_msat")
                or self.get_invoice_status() == "settled"
            )
        )

    def is_late_settle_wrong(self) -> bool:
        wait_until(lambda: self.get_invoice_status() == "settled", 15, is_required=False)
        time.sleep(3)
        print(
            "pending_late_settle_msat:",
            pending_msat := self.call_api("forwarder", "getinfo")["pending_late_settle_msat"],
            [(channel["state"], channel["local_balance_msat"]) for channel in self.call_api("forwarder", "channels")],
        )
        return (self.get_invoice_status(), self.count_gain("receiver"), self.count_gain("forwarder"), pending_msat) != (
            "settled",
            1,
            0,
            0,
        )

    @set_options(max_stall_ticks=60)
    def reproduce_late_settle_restored(self) -> bool:
        """The forwarder is restored from a backup that holds the pending late settle, and is funded afterwards."""
        self.create_pending_late_settle()
        self.restore_node("forwarder", self.create_backup("forwarder", "backup"))
        self.transfer_funds("other", "forwarder", AMOUNT_MSAT)
        return self.is_late_settle_wrong()

    @set_options(max_stall_ticks=60)
    def reproduce_late_settle_disk_loss(self) -> bool:
        """As late_settle_restored, from a backup that precedes the payment."""
        backup = self.create_backup("forwarder", "backup")
        self.create_pending_late_settle()
        self.restore_node("forwarder", backup)
        self.transfer_funds("other", "forwarder", AMOUNT_MSAT)
        return self.is_late_settle_wrong()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "case", choices=[name.removeprefix("reproduce_") for name in vars(Case) if name.startswith("reproduce_")]
    )
    parser.add_argument(
        "--default-timeouts", action="store_true", help="use the product's dispute window and max_stall_ticks"
    )
    arguments = parser.parse_args()
    options = DEFAULT_OPTIONS | CASE_OPTIONS.get(f"reproduce_{arguments.case}", {})
    if arguments.default_timeouts:
        options |= {"dispute_window_ticks": 2016, "max_stall_ticks": 2016}
    try:
        with Case(**options) as case:
            is_reproduced = getattr(case, f"reproduce_{arguments.case}")()
            result, invoice = case.call_api("sender", "payments/key"), case.call_api("receiver", case.invoice_path)
            summary = (
                f"payment={result.get('status')}/{result.get('failure_reason')} invoice={invoice.get('status')} "
                f"gain_msat={ {name: case.get_funds(name) - funds for name, funds in case.initial_funds.items()} }"
            )
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print("ERROR", arguments.case, repr(error))
        return 2
    print("REPRODUCED" if is_reproduced else "NOT REPRODUCED", arguments.case, summary)
    return int(is_reproduced)


if __name__ == "__main__":
    sys.exit(main())
