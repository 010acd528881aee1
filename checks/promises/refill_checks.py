"""Check what automatic refills do to the hubs' ledger accounts. `check_final_funds` checks their amounts."""

from collections.abc import Iterator

from record import Record
from refill_phases import WORKING_BALANCE_MSAT

RESTORED_HUB = "hub2"


def check_refill_accounts(record: Record) -> Iterator[str]:
    """A refill deposits what it has withdrawn. Only a lost disk can leave that in the account."""
    starts = {entry["node"]: entry["account"] for entry in record.entries["hub_funds"] if entry["name"] == "start"}
    for entry in (entry for entry in record.entries["hub_funds"] if entry["name"] == "end"):
        node, account = entry["node"], entry["account"]
        change_msat, fee_msat = (account[name] - starts[node][name] for name in ("balance_msat", "fee_paid_msat"))
        if change_msat < -fee_msat:
            yield f"{node} has deposited {-change_msat - fee_msat} msat of its account's own funds"
        if change_msat > 0 and node != RESTORED_HUB:
            yield f"{node} has left {change_msat} msat in its account"


def count_refill_events(record: Record) -> dict[str, int]:
    settled = [entry for entry in record.entries["large_payment"] if entry["payment"]["status"] == "settled"]
    counts = {}
    for name in ("process_faults", "restores", "recovery"):
        volume_msat = sum(entry["payment"]["amount_msat"] for entry in record.filter_by_interval(name, settled))
        counts[f"working balances that were forwarded in {name}"] = volume_msat // WORKING_BALANCE_MSAT
    return counts
