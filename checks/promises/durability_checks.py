"""Check that no response is contradicted later. Each check yields one message per violation."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import combinations

from record import Record
from recorder import JsonObject

FINAL_STATUSES = ("settled", "failed", "cancelled")
FINAL_RANK = 4
STATUS_RANKS = {"absent": 0, "open": 1, "pending": 1, "outcome_unknown": 2, "accepted": 3}
STATUS_RANKS |= dict.fromkeys(FINAL_STATUSES, FINAL_RANK)


def build_observation(time: float, response: JsonObject) -> JsonObject:
    return {"start_time": time, "time": time, "response": response}


def check_history(description: str, observations: list[JsonObject], may_reopen: bool = False) -> Iterator[str]:
    """Require that the status only advances, and a final view never changes, between non-overlapping requests."""
    for earlier, later in combinations(sorted(observations, key=lambda observation: observation["time"]), 2):
        before, after = earlier["response"], later["response"]
        if earlier.get("is_listed") or later.get("is_listed"):  # A list omits the signed text of a finished invoice.
            before, after = ({**view, "invoice": None} for view in (before, after))
        rank = STATUS_RANKS[before["status"]]
        is_contradiction = STATUS_RANKS[after["status"]] < rank or (rank == FINAL_RANK and before != after)
        is_reopened = may_reopen and (before["status"], after["status"]) == ("accepted", "open")
        if is_contradiction and not is_reopened and earlier["time"] < later["start_time"]:
            yield f"{description} changed from {before} at {earlier['time']:.3f} s to {after} at {later['time']:.3f} s"
            return


def check_durability(record: Record) -> Iterator[str]:
    for intent in record.intents:
        payments = list(record.payment_requests[intent["key"]])
        invoices = [build_observation(intent["time"], {"status": "open"})]
        invoices += record.invoice_requests[intent["payment_hash"]]
        for checkpoint in record.checkpoints.values():
            if checkpoint.time > intent["time"]:
                payments.append(build_observation(checkpoint.time, checkpoint.get_payment(intent)))
                invoice = checkpoint.invoices.get(intent["payment_hash"], {"status": "absent"})
                invoices.append({**build_observation(checkpoint.time, invoice), "is_listed": True})
        loss_time = min(record.get_disk_fault_times(intent["route"][-1]), default=math.inf)
        yield from check_history(f"payment {intent['key']}", payments)
        invoices = [item for item in invoices if item["time"] < loss_time]
        yield from check_history(f"invoice of {intent['key']}", invoices, record.may_have_lapsed(intent))


def check_ledger(record: Record) -> Iterator[str]:
    for sample in record.ledger_samples:
        tick, earlier_tick = sample["response"]["tick"], record.get_tick_bounds(sample["start_time"])[0]
        if tick < earlier_tick:
            yield f"the ledger's tick decreased from {earlier_tick} to {tick} at {sample['time']:.3f} s"
        if earlier := [item for item in record.ledger_samples if item["time"] < sample["start_time"]]:
            before, after = (item["response"]["transaction_counts"] for item in (earlier[-1], sample))
            if not Counter(before) <= Counter(after):
                yield f"transaction_counts decreased from {before} to {after} at {sample['time']:.3f} s"
    for interval in record.entries["interval"]:
        if interval["name"].startswith("leader_"):
            samples = record.filter_by_interval(interval["name"], record.ledger_samples)
            if len({sample["response"]["tick"] for sample in samples}) < 2:
                yield f"{interval['name']}: the tick did not advance with one replica down"


def check_idempotency(record: Record) -> Iterator[str]:
    for intent in record.intents:
        payments = [request["response"] for request in record.payment_requests[intent["key"]]]
        for checkpoint in record.checkpoints.values():
            payments += checkpoint.payments.get(intent["key"], [])
        identities = {(payment["index"], payment["created_at_ms"]) for payment in payments}
        if len(identities) > 1:
            yield f"{intent['key']} has several (index, created_at_ms) values: {sorted(identities)}"
        for payment in payments:
            if any(payment[name] != intent[name] for name in ("payment_hash", "amount_msat")):
                yield f"{intent['key']} returned a payment of another invoice: {payment}"
    for checkpoint in record.checkpoints.values():
        for key, payments in checkpoint.payments.items():
            expected_count = int(key in record.hops)
            if len(payments) != expected_count:
                yield f"{checkpoint.name}: {key} is listed {len(payments)} times, expected {expected_count}"


def check_disk_recovery(record: Record) -> Iterator[str]:
    for checkpoint in record.checkpoints.values():
        for node, info in checkpoint.node_info.items():
            if info["has_lost_data"] != (node in checkpoint.nodes_with_data_loss):
                yield f"{checkpoint.name}: has_lost_data of {node} is {info['has_lost_data']}"
            for name in ("unconfirmed_channel_count", "is_stale"):
                if info.get(name):
                    yield f"{checkpoint.name}: {name} of {node} is {info[name]}"
        for intent in checkpoint.intents:
            status = checkpoint.invoices.get(intent["payment_hash"], {}).get("status")
            if status == "outcome_unknown" and intent["route"][-1] not in checkpoint.nodes_with_data_loss:
                yield f"{checkpoint.name}: the invoice of {intent['key']} is {status} without a data loss"
            if status == "open" and checkpoint.is_settled(intent):
                yield f"{checkpoint.name}: the paid invoice of {intent['key']} is open"
    # The balance of an end that never pays cannot decrease, so each confirmed value must lie between the previous one
    # and that of the next checkpoint, which `check_balances` requires to be exact.
    paying_ends = {(hop.payer, hop.payee) for hops in record.hops.values() for hop in hops}
    # The response time and the balance of each sample that exceeded all earlier ones.
    maxima: defaultdict[tuple[str, str], list[tuple[float, int]]] = defaultdict(lambda: [(-math.inf, 0)])
    for sample in record.channel_samples:
        for channel in sample["response"]:
            end = (sample["node"], record.aliases[channel["peer"]])
            description, balance_msat = f"{end} at {sample['time']:.3f} s", channel["local_balance_msat"]
            if channel["is_active"] and not channel["is_confirmed"]:
                yield f"{description}: active but unconfirmed"
            if channel["is_confirmed"] and end not in paying_ends:
                earlier_msat = next(msat for time, msat in reversed(maxima[end]) if time < sample["start_time"])
                if balance_msat < earlier_msat:
                    yield f"{description}: confirmed with stale balance {balance_msat} after {earlier_msat}"
                if balance_msat > maxima[end][-1][1]:
                    maxima[end].append((sample["time"], balance_msat))
