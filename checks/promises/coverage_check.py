"""Check that the run completed and contains the events on which the other checks depend."""

from collections import Counter
from collections.abc import Iterator

from admission_checks import get_probes, get_victims
from faults import DISK_ACTIONS, PROCESS_ACTIONS
from record import Record


def count_events(record: Record) -> dict[str, int]:
    """Count the events of a completed run. Every count must be positive."""
    checkpoint = record.checkpoints["disk_faults"]
    limits_checkpoint = record.checkpoints["limits"]
    action_counts = Counter(fault["action"] for fault in record.entries["fault"])
    counts = {f"{action} faults": action_counts[action] for action in PROCESS_ACTIONS + DISK_ACTIONS}
    counts["requests"] = len(record.entries["request"])
    counts["payments"] = len(record.intents)
    counts["channel samples"] = len(record.channel_samples)
    for name in ("baseline", "attack"):
        victims = get_victims(record, name)
        counts[f"victims in {name}"] = len(victims)
        counts[f"victims settled in {name}"] = sum(map(checkpoint.is_settled, victims))
    for name in ("process_faults", "disk_faults"):
        intents = record.filter_by_interval(name, record.intents)
        counts[f"payments settled in {name}"] = sum(map(checkpoint.is_settled, intents))
    for name in ("repeated", "held", "near_expiry"):
        intents = [intent for intent in record.intents if intent["payment_class"] == name]
        counts[f"{name} payments settled"] = sum(map(checkpoint.is_settled, intents))
    for name, intents in {
        "slow jams": [intent for intent in record.intents if intent["payment_class"] == "slow_jam"],
        "full_slots probes": get_probes(record, "full_slots"),
        "full_liquidity probes": get_probes(record, "full_liquidity"),
    }.items():
        counts[f"{name} refused by a forwarder"] = sum(
            forward["status"] == "local_failed"
            for intent in intents
            for hop in record.hops[intent["key"]]
            for forward in limits_checkpoint.get_forwards(hop)
        )
    attack_samples = record.filter_by_interval("attack", record.channel_samples)
    counts["fewest jam HTLCs held in attack"] = min(
        (sample["response"][0]["incoming_htlc_count"] for sample in attack_samples if sample["node"] == "sink"),
        default=0,
    )
    before, after = (
        sum(info["totals"]["expired_htlc_count"] for info in record.checkpoints[name].node_info.values())
        for name in ("jamming", "limits")
    )
    counts["HTLCs expired in limits"] = after - before
    return counts


def check_coverage(record: Record) -> Iterator[str]:
    if not record.entries["end"]:
        yield f"the run did not complete: {[error['message'] for error in record.entries['error']]}"
        return
    for name, count in count_events(record).items():
        if count <= 0:
            yield f"the count of {name} is {count}, expected at least 1"
