"""The phases of a run, from opening the channels to closing them."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import faults
from client import Client
from close_phases import close_channels, run_force_close_phase
from load import HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, generate_load
from observer import is_network_idle, record_checkpoint, record_exports
from payments import MANUAL_HOLD, Payment, prepare_payment
from recovery_phases import copy_replica_disks, run_backup_phase, run_failover_phase, run_restore_phase
from topology import (
    ATTACK_PAIRS,
    CAPACITY_MSAT,
    CHANNELS,
    HONEST_PAIRS,
    MAX_IN_FLIGHT_MSAT,
    NODES,
    SLOT_COUNT,
    TRUNK_COUNT,
)

QUICK_JAMS_PER_SECOND = 40
SLOW_JAM_COUNT = SLOT_COUNT + 17
# The length of the baseline and of the attack. It is fixed because the slow jams expire after 20 s.
MEASUREMENT_SECONDS = 5
# Several payments. Heartbeats would need a minute for this.
MIN_TRUNK_BYTES = 20_000


def is_route_usable(client: Client, sender: str, receiver: str) -> bool:
    payment = prepare_payment(client, "ordinary", sender, receiver, {})
    response = client.retry_request(sender, "/v1/payments", payment.request)
    return response.status == 200 and response.body["status"] == "settled"


def open_channels(client: Client) -> None:
    client.wait_until(lambda: all(client.fetch_json(node, "/v1/getinfo")["is_synced"] for node in NODES), "is_synced")
    for opener, peer in CHANNELS:
        body = {"peer": client.network.node_ids[peer], "capacity_msat": CAPACITY_MSAT, "push_msat": CAPACITY_MSAT // 2}
        for _ in range(2):  # A second channel would fail the wait below.
            client.fetch_json(opener, "/v1/channels", {**body, "idempotency_key": peer})
    client.wait_until(partial(is_network_idle, client), "active channels")
    for sender, receiver in HONEST_PAIRS + ATTACK_PAIRS:
        client.wait_until(partial(is_route_usable, client, sender, receiver), f"a route from {sender} to {receiver}")


def start_slow_jam(client: Client, index: int) -> Payment:
    payment = prepare_payment(client, "slow_jam", "mallory", "sink", MANUAL_HOLD, is_endorsed=index % 2 == 0)
    payment.start_payment()
    return payment


def run_jamming_phase(client: Client, generator: random.Random) -> None:
    with generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS):
        with client.recorder.record_interval("baseline"):
            time.sleep(MEASUREMENT_SECONDS)
        with ThreadPoolExecutor(4) as executor:
            slow_jams = list(executor.map(partial(start_slow_jam, client), range(SLOW_JAM_COUNT)))
        with (
            generate_load(client, generator.random(), QUICK_JAMS_PER_SECOND, ["quick_jam"], ATTACK_PAIRS),
            client.recorder.record_interval("attack"),
        ):
            time.sleep(MEASUREMENT_SECONDS)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(Payment.cancel_invoice, slow_jams))


def probe_full_channel(client: Client, name: str, amounts_msat: list[int]) -> None:
    """Fill hub3's side of its channel to sink with holds of `amounts_msat`, then send and forward more payments."""

    def start_hold(amount_msat: int) -> Payment:
        payment = prepare_payment(client, "filler", "hub3", "sink", {**MANUAL_HOLD, "amount_msat": amount_msat})
        payment.start_payment()
        return payment

    with ThreadPoolExecutor(4) as executor:
        holds = list(executor.map(start_hold, amounts_msat))
        holds[-1].wait_for_acceptance()
        with client.recorder.record_interval(name):
            for sender in ("hub3", "carol", "alice") * 3:
                prepare_payment(client, "probe", sender, "sink", {}, is_endorsed=True).complete_payment()
            client.fetch_json("hub3", "/v1/htlcs")
        list(executor.map(Payment.cancel_invoice, holds))
    client.wait_until(lambda: not client.fetch_json("sink", "/v1/htlcs"), f"the removal of the holds of {name}")


def run_limits_phase(client: Client, generator: random.Random) -> None:
    """Fill a channel while other payments time out. No preimage is revealed, so no registration is justified."""
    with generate_load(client, generator.random(), 10, ["timeout"], HONEST_PAIRS):
        probe_full_channel(client, "full_slots", [1000] * SLOT_COUNT)
        probe_full_channel(client, "full_liquidity", [MAX_IN_FLIGHT_MSAT // 4] * 4)


def run_process_fault_phase(client: Client, generator: random.Random, duration_seconds: float) -> None:
    with (
        client.recorder.record_interval("process_faults"),
        generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS),
        generate_load(client, generator.random(), 8, ["quick_jam", "timeout"], ATTACK_PAIRS),
    ):
        faults.inject_faults(client, faults.plan_outage_across_expiry())
        faults.inject_faults(client, faults.plan_process_faults(generator, duration_seconds))


def run_host_fault_phase(client: Client, generator: random.Random) -> None:
    with (
        client.recorder.record_interval("host_faults"),
        generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS),
        generate_load(client, generator.random(), 8, ["quick_jam", "timeout"], ATTACK_PAIRS),
    ):
        for group in faults.plan_host_faults(generator):
            client.wait_until(partial(is_route_usable, client, "alice", "carol"), "a route from alice to carol")
            time.sleep(generator.uniform(0.3, 1))
            faults.inject_faults(client, group)


def wait_for_trunk_traffic(client: Client) -> None:
    """Wait until a route works, and every trunk then carries payments."""
    client.wait_until(partial(is_route_usable, client, "alice", "carol"), "a route from alice to carol")
    byte_counts = client.network.trunk_conditions.byte_counts
    first_counts = byte_counts.copy()

    def count_busy_trunks() -> int:
        return sum(count - first_counts.get(key, 0) >= MIN_TRUNK_BYTES for key, count in byte_counts.copy().items())

    client.wait_until(lambda: count_busy_trunks() >= TRUNK_COUNT, f"payments on {TRUNK_COUNT} trunks")


def run_trunk_fault_phase(client: Client, generator: random.Random) -> None:
    with (
        client.recorder.record_interval("trunk_faults"),
        generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS),
        generate_load(client, generator.random(), 8, ["quick_jam", "timeout"], ATTACK_PAIRS),
    ):
        for group in faults.plan_trunk_faults(generator):
            wait_for_trunk_traffic(client)
            faults.inject_faults(client, group)
        wait_for_trunk_traffic(client)
    client.recorder.write_entry("trunk_actions", actions=sorted(client.network.trunk_conditions.applied_actions))


def run_disk_fault_phase(client: Client, generator: random.Random, duration_seconds: float) -> None:
    with (
        client.recorder.record_interval("disk_faults"),
        generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS),
        generate_load(client, generator.random(), 8, ["quick_jam", "timeout"], ATTACK_PAIRS),
    ):
        time.sleep(1)  # The copies must contain pending HTLCs.
        faults.copy_disks(client, faults.DISK_FAULT_NODES)
        faults.inject_faults(client, faults.plan_disk_faults(generator, duration_seconds))


def run_phases(client: Client, seed: int, duration_seconds: float) -> None:
    generator = random.Random(seed)
    if len(client.network.replicas) > 1:
        copy_replica_disks(client)
    open_channels(client)
    run_jamming_phase(client, generator)
    record_checkpoint(client, "jamming")
    run_limits_phase(client, generator)
    record_checkpoint(client, "limits")
    run_process_fault_phase(client, generator, 0.6 * duration_seconds)
    record_checkpoint(client, "process_faults")
    if client.network.host_daemons:
        run_host_fault_phase(client, generator)
        record_checkpoint(client, "host_faults")
    if client.network.has_trunks:
        run_trunk_fault_phase(client, generator)
        record_checkpoint(client, "trunk_faults")
    run_disk_fault_phase(client, generator, 0.4 * duration_seconds)
    record_checkpoint(client, "disk_faults")
    if len(client.network.replicas) > 1:
        run_failover_phase(client, generator)
    run_backup_phase(client, generator)
    record_checkpoint(client, "backups")
    run_restore_phase(client, generator)
    record_checkpoint(client, "restores")
    run_force_close_phase(client, generator)
    record_checkpoint(client, "force_close")
    record_exports(client)
    close_channels(client)
