"""Check channel limits and the jamming defence. Each check yields one message per violation."""

from collections.abc import Iterator
from statistics import fmean, median

from record import Record
from recorder import JsonObject
from topology import MAX_IN_FLIGHT_MSAT, SLOT_COUNT

MAX_MEDIAN_REFUSAL_SECONDS = 1.0
MIN_VICTIM_COUNT = 20


def get_probes(record: Record, interval_name: str) -> list[JsonObject]:
    intents = record.filter_by_interval(interval_name, record.intents)
    return [intent for intent in intents if intent["payment_class"] == "probe"]


def get_victims(record: Record, interval_name: str) -> list[JsonObject]:
    """Return the endorsed honest payments that cross the jammed channels in the jammed direction."""
    return [
        intent
        for intent in record.filter_by_interval(interval_name, record.intents)
        if intent["payment_class"] in ("ordinary", "repeated") and intent["route"][1] == "hub1"
    ]


def check_channel_limits(record: Record) -> Iterator[str]:
    limits = {
        "outgoing_htlc_count": SLOT_COUNT,
        "peak_outgoing_htlc_count": SLOT_COUNT,
        "peak_outgoing_in_flight_msat": MAX_IN_FLIGHT_MSAT,
    }
    for sample in record.channel_samples:
        for channel in sample["response"]:
            for name, limit in limits.items():
                if channel[name] > limit:
                    yield f"{sample['node']} at {sample['time']:.3f} s: {name} {channel[name]} exceeds {limit}"
    if "limits" in record.checkpoints:
        yield from check_full_channel(record, "full_slots")
        yield from check_full_channel(record, "full_liquidity")


def check_full_channel(record: Record, name: str) -> Iterator[str]:
    checkpoint = record.checkpoints["limits"]
    amounts_msat = [
        htlc["amount_msat"]
        for request in record.filter_by_interval(name, record.successful_requests)
        if request["path"] == "/v1/htlcs"
        for htlc in request["response"]
        if htlc["scid"] == checkpoint.channels["hub3", "sink"]["scid"] and htlc["state"] == "pending"
    ]
    if len(amounts_msat) != SLOT_COUNT and sum(amounts_msat) != MAX_IN_FLIGHT_MSAT:
        yield f"{name}: {len(amounts_msat)} HTLCs of {sum(amounts_msat)} msat after the probes match neither limit"
    latencies: dict[str, list[float]] = {}
    for intent in get_probes(record, name):
        if (status := checkpoint.get_payment(intent)["status"]) != "failed":
            yield f"{name}: {intent['key']} is {status}, expected failed"
        for hop in record.hops[intent["key"]]:
            statuses = [forward["status"] for forward in checkpoint.get_forwards(hop)]
            if hop.payee == "hub3" and set(statuses) - {"local_failed"}:
                yield f"{name}: hub3 forwarded {intent['key']} into the full channel: {statuses}"
        for request in record.payment_requests[intent["key"]]:
            latencies.setdefault(request["node"], []).append(request["time"] - request["start_time"])
    for sender, seconds in latencies.items():
        if median(seconds) > MAX_MEDIAN_REFUSAL_SECONDS:
            yield f"{name}: the median of {sender}'s refusal times {seconds} exceeds {MAX_MEDIAN_REFUSAL_SECONDS} s"


def check_jamming_resistance(record: Record) -> Iterator[str]:
    if not (checkpoint := record.checkpoints.get("jamming")):
        return
    baseline = [checkpoint.is_settled(intent) for intent in get_victims(record, "baseline")]
    attack = [checkpoint.is_settled(intent) for intent in get_victims(record, "attack")]
    counts = f"{sum(baseline)}/{len(baseline)} settled before the attack and {sum(attack)}/{len(attack)} during it"
    if min(len(baseline), len(attack)) < MIN_VICTIM_COUNT:
        yield f"an interval has fewer than {MIN_VICTIM_COUNT} victims: {counts}"
    elif fmean(baseline) < 0.9:
        yield f"the baseline success rate is below 90%: {counts}"
    elif fmean(attack) < 0.9 * fmean(baseline):
        yield f"victims kept less than 90% of their success rate: {counts}"
