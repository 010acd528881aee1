"""Count the events on which the checks of the scenario `faults` depend."""

from collections import Counter

from admission_checks import get_probes, get_victims
from event_checks import find_required_events, split_at_gaps
from faults import DISK_ACTIONS, PROCESS_ACTIONS
from hostile_relay import HOSTILE_ACTIONS
from record import Record
from restore_checks import get_restored_views
from topology import HOST_DAEMON
from trunk_relay import DAMAGE_ACTIONS, DELAY_ACTIONS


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
    if "host_faults" in record.checkpoints:
        actions = [fault["action"] for fault in record.entries["fault"] if fault["daemon"] == HOST_DAEMON]
        counts |= {f"{action} faults of the host daemon": actions.count(action) for action in ("kill", "pause")}
        intents = record.filter_by_interval("host_faults", record.intents)
        counts["payments settled in host_faults"] = sum(map(checkpoint.is_settled, intents))
    if "trunk_faults" in record.checkpoints:
        actions = record.entries["trunk_actions"][0]["actions"]
        counts |= {f"trunks hit by {action}": actions.count(action) for action in DAMAGE_ACTIONS + DELAY_ACTIONS}
        intents = record.filter_by_interval("trunk_faults", record.intents)
        counts["payments settled in trunk_faults"] = sum(map(checkpoint.is_settled, intents))
    if record.entries["header"][0].get("is_relay_hostile"):
        steps = Counter((entry["action"], entry["is_from_node"]) for entry in record.entries["relay_tampering"])
        counts |= {f"relay's {name} both ways": min(steps[name, True], steps[name, False]) for name in HOSTILE_ACTIONS}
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
    counts["required events"] = sum(len(find_required_events(record, events)) for events in split_at_gaps(record))
    counts["event gaps"] = sum(event["type"] == "gap" for event in record.entries["event"])
    restores, force_close = record.checkpoints["restores"], record.checkpoints["force_close"]
    statuses = Counter(view["status"] for _, view in get_restored_views(record))
    counts |= {f"{name} views after a restore": statuses[name] for name in ("pending", "outcome_unknown", "settled")}
    counts["repeats of forgotten keys"] = len(record.entries["repeat"])
    counts["registrations in force_close"] = (
        force_close.ledger_status["registration_count"] - restores.ledger_status["registration_count"]
    )
    return counts
