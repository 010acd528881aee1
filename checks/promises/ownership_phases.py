"""The phases of the scenario `ownership`. In each, at most one node loses data, so the others know the truth."""

import random
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import AbstractContextManager, ExitStack
from functools import partial

from client import Client
from close_phases import close_channels, start_close
from faults import Fault, copy_disks, end_fault, find_leader, inject_faults, start_fault
from links import CUT_MODES
from load import MIXED_CLASSES, generate_load
from observer import is_network_idle, record_checkpoint, wait_for_idle_network, wait_for_info, wait_for_reservations
from outage_phases import force_close_channels, interrupt_settles, wait_for_channel_field
from ownership_faults import copy_running_node, cut_link, record_lists, run_second_process
from payments import MANUAL_HOLD, prepare_payment
from phases import is_route_usable, open_channels
from swap_phases import run_swap_outage_phase
from topology import CHANNELS, HUBS, LEDGER, NODES, ROUTE_DELTA_TICKS

MAX_STALL_TICKS = 100
PAYMENTS_PER_SECOND = 6
TRANSACTION_FEE_MSAT = 1000
# It receives the ledger balances of all other nodes.
FUNDED_NODE = "sink"
CLASSES = ("ordinary", "held", "cancelled", "timeout") + ("contested",) * 2 + ("mirrored", "swap") * 4
PAIRS = (("alice", "carol"), ("alice", "carol"), ("carol", "alice"), ("bob", "dave"))
# The time that an idle network gets for late settles, refunds and the final statuses of invoices.
RESOLUTION_TIMEOUT_SECONDS = 10


def generate_swap_load(
    client: Client, generator: random.Random, pairs: Sequence[tuple[str, str]] = PAIRS
) -> AbstractContextManager[None]:
    return generate_load(client, generator.random(), PAYMENTS_PER_SECOND, CLASSES, pairs)


def choose_peer(generator: random.Random, node: str) -> str:
    return generator.choice([peer for channel in CHANNELS if node in channel for peer in channel if peer != node])


def empty_accounts(client: Client) -> None:
    node_ids = client.network.node_ids
    for node in (node for node in NODES if node != FUNDED_NODE):
        account = client.wait_until(partial(client.query_ledger, "account", node_ids[node]), f"the account of {node}")
        request = {"node_id": node_ids[FUNDED_NODE], "amount_msat": account["balance_msat"] - TRANSACTION_FEE_MSAT}
        client.fetch_json(node, "/v1/transfers", {**request, "idempotency_key": "withdrawal"})


def run_link_cut_phase(client: Client, generator: random.Random, duration_seconds: float) -> None:
    """Cut one node's link to the ledger and one channel's connection at a time."""
    channels = [channel for channel in CHANNELS if not {"mallory", "sink"}.intersection(channel)]
    deadline = time.monotonic() + duration_seconds
    with generate_load(client, generator.random(), PAYMENTS_PER_SECOND, CLASSES + MIXED_CLASSES, PAIRS):
        while time.monotonic() < deadline:
            time.sleep(1)
            first, second = generator.choice(channels)
            with cut_link(client, generator.choice((first, second, *HUBS)), LEDGER, generator.choice(CUT_MODES)):
                time.sleep(generator.uniform(0, 2))
                with cut_link(client, first, second, generator.choice(CUT_MODES)):
                    time.sleep(generator.uniform(0.3, 3))


def run_refused_copy_phase(client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """Start an old copy while the ledger is down. It reaches the ledger shortly before the healthy original."""
    node = generator.choice(("alice", "hub2", "carol"))
    outages = [Fault("kill", replica) for replica in client.network.replicas]
    with generate_swap_load(client, generator):
        time.sleep(2)
        copy = copy_running_node(client, node)
        time.sleep(1)
        for outage in outages:
            start_fault(client, outage)
        with run_second_process(client, copy), cut_link(client, node, LEDGER, "stall"):
            client.fetch_json(copy.name, "/v1/getinfo")
            time.sleep(3)
            record_lists(client, node)
            for outage in outages:
                end_fault(client, outage)
            client.fetch_ledger_status()
            time.sleep(0.7)
        time.sleep(1)


def run_takeover_phase(node: str, client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """Cut `node` off from the ledger and start a copy, which at first cannot reach one of the peers."""
    network = client.network
    with generate_swap_load(client, generator), ExitStack() as ledger_cut:
        time.sleep(3)
        copy = copy_running_node(client, node)
        time.sleep(generator.uniform(0, 1.5))
        ledger_cut.enter_context(cut_link(client, node, LEDGER, generator.choice(CUT_MODES)))
        if len(network.replicas) > 1 or generator.random() < 0.5:
            inject_faults(client, [Fault("kill", find_leader(client), 0, 0.5)])
        client.recorder.write_entry("fault", action="copied_disk", daemon=node)
        with run_second_process(client, copy):
            with cut_link(client, copy.name, choose_peer(generator, node), generator.choice(CUT_MODES)):
                wait_for_info(client, copy.name, "is_synced", True)
                time.sleep(generator.uniform(0, 1))
                network.swap_machines(node)
                time.sleep(generator.uniform(0, 1))
            wait_for_info(client, node, "unconfirmed_channel_count", 0)
            time.sleep(5)
            record_lists(client, node)
            ledger_cut.close()
        client.recorder.write_entry("fault_end", action="copied_disk", daemon=node)
        time.sleep(1)


def run_disk_phase(node: str, client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """Give `node` a stale, a restored and an empty disk, each time with one of its links cut at first."""
    with generate_swap_load(client, generator, (("bob", "dave"), ("dave", "bob"), ("alice", "dave"))):
        time.sleep(2)
        copy_disks(client, [node])
        wait_for_info(client, node, "unconfirmed_channel_count", 0)
        time.sleep(1)
        client.network.run_node_command(node, "backup", f"{node}.backup")
        for action in generator.sample(("stale_disk", "restored_disk", "empty_disk"), 3):
            time.sleep(generator.uniform(2, 4))
            with cut_link(client, node, generator.choice((choose_peer(generator, node), LEDGER)), "stall"):
                inject_faults(client, [Fault(action, node, 0, generator.uniform(0, 0.5))])
                time.sleep(generator.uniform(0, 1.5))
        time.sleep(2)


def run_lost_reservation_phase(client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """Kill a sender before it receives the grant of its reservation. It stays down until the receiver has cancelled."""
    sender, receiver = "bob", "dave"
    client.wait_until(partial(is_route_usable, client, sender, receiver), f"a route to {receiver}")
    options = MANUAL_HOLD | {"payment_hash": generator.randbytes(32).hex()}
    payment = prepare_payment(client, "reserved", sender, receiver, options, expiry_ticks=100)
    payment.expect_status("failed")
    with cut_link(client, "hub3", receiver, "stall"):
        payment.start_payment()
        client.wait_until(partial(client.fetch_json, "hub3", "/v1/htlcs"), "the reservation request at hub3")
        start_fault(client, Fault("kill", sender))
    wait_for_info(client, "hub3", "pending_htlc_count", 0)
    with generate_swap_load(client, generator, (("alice", receiver), (receiver, "alice"))):
        payment.cancel_reserved_invoice()
        end_fault(client, Fault("kill", sender))
        payment.complete_payment()


def run_late_settle_phase(client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """A sender and its route are killed after its decision to pay, and it returns once every HTLC is detached."""
    sender, receivers = "bob", ("carol", "dave")
    expiry_tick = interrupt_settles(client, sender, "alice", receivers)
    client.wait_for_tick(expiry_tick + ROUTE_DELTA_TICKS)
    for node in generator.sample((*HUBS, *receivers, "alice"), len(HUBS) + len(receivers) + 1):
        end_fault(client, Fault("kill", node))
    with generate_swap_load(client, generator, (("alice", "carol"), ("carol", "alice"), ("alice", "dave"))):
        client.wait_for_tick(expiry_tick + ROUTE_DELTA_TICKS + MAX_STALL_TICKS)
        end_fault(client, Fault("kill", sender))
        inject_faults(client, [Fault("kill", generator.choice(HUBS), generator.uniform(0.1, 0.8), 1)])
        time.sleep(2)


def run_stale_close_phase(client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """A node that has received on balance is restored, and force-closes while its peer misses the dispute window."""
    node, peer = "mallory", "hub1"
    client.wait_until(partial(is_route_usable, client, "alice", node), f"a route to {node}")
    with generate_swap_load(client, generator, (("alice", node), (node, "alice"))):
        time.sleep(2)
        client.network.run_node_command(node, "backup", f"{node}.backup")
        time.sleep(2)
    payment = prepare_payment(client, "routed", peer, node, {"amount_msat": 10**10})
    payment.expect_status("settled")
    payment.complete_payment()
    client.wait_until(partial(is_network_idle, client), "an idle network before the restore")
    start_fault(client, Fault("kill", peer))
    inject_faults(client, [Fault("restored_disk", node)])
    wait_for_info(client, node, "is_synced", True)
    force_close_channels(client, [(node, peer)])
    end_fault(client, Fault("kill", peer))
    wait_for_channel_field(client, peer, node, "state", "closed")
    inject_faults(client, [Fault("kill", peer, generator.uniform(0, 0.3), 0.3)])
    wait_for_info(client, peer, "unconfirmed_channel_count", 0)
    time.sleep(3)


def run_force_close_phase(client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """Force-close two channels of one route under load, while its receiver reveals preimages that reach nobody."""
    receiver, peer = "carol", "hub3"
    with generate_load(client, generator.random(), PAYMENTS_PER_SECOND, CLASSES + MIXED_CLASSES, PAIRS):
        time.sleep(2)
        payments = [
            prepare_payment(client, "lapsed", "alice", receiver, MANUAL_HOLD, expiry_ticks=30) for _ in range(3)
        ]
        for payment in payments:
            payment.start_payment()
        for payment in payments:
            payment.wait_for_acceptance()
            payment.expect_status("failed")
        with cut_link(client, receiver, LEDGER, "reset"), cut_link(client, receiver, peer, "reset"):
            for payment in payments:
                payment.settle_invoice()
            start_close(client, peer, receiver, force=True)
            time.sleep(generator.uniform(0, 2))
            start_close(client, *generator.sample(("hub1", "hub2"), 2), force=True)
            inject_faults(client, [Fault("kill", generator.choice(HUBS), generator.random(), 1.2)])
            client.wait_for_tick(payments[-1].request["expiry_tick"] + ROUTE_DELTA_TICKS)


OWNERSHIP_PHASES: dict[str, Callable[[Client, random.Random, float], None]] = {
    "link_cuts": run_link_cut_phase,
    "swap_outages": run_swap_outage_phase,
    "refused_copy": run_refused_copy_phase,
    "forwarder_takeover": partial(run_takeover_phase, "hub2"),
    "receiver_takeover": partial(run_takeover_phase, "carol"),
    "sender_takeover": partial(run_takeover_phase, "alice"),
    "forwarder_disks": partial(run_disk_phase, "hub2"),
    "endpoint_disks": partial(run_disk_phase, "dave"),
    "lost_reservation": run_lost_reservation_phase,
    "late_settles": run_late_settle_phase,
    "stale_close": run_stale_close_phase,
    "force_closes": run_force_close_phase,
}


def list_accepted_invoices(client: Client) -> set[tuple[str, str]]:
    invoices = ((node, invoice) for node in NODES for invoice in client.fetch_list(node, "invoices"))
    return {(node, invoice["payment_hash"]) for node, invoice in invoices if invoice["status"] == "accepted"}


def record_funds_checkpoint(client: Client, name: str, earlier_accepted_invoices: set[tuple[str, str]]) -> None:
    """Record a checkpoint with the ledger accounts, and add its accepted invoices to `earlier_accepted_invoices`."""

    def is_resolved() -> bool:
        time.sleep(1)
        has_debts = any(client.fetch_json(node, "/v1/getinfo")["pending_late_settle_msat"] for node in NODES)
        return not has_debts and list_accepted_invoices(client) <= earlier_accepted_invoices

    wait_for_idle_network(client, name)
    wait_for_reservations(client, MAX_STALL_TICKS)
    client.poll_condition(is_resolved, RESOLUTION_TIMEOUT_SECONDS)
    earlier_accepted_invoices |= list_accepted_invoices(client)
    for node, node_id in client.network.node_ids.items():
        client.wait_until(partial(client.query_ledger, "account", node_id, checkpoint=name), f"the account of {node}")
    record_checkpoint(client, name)


def run_ownership_phases(
    client: Client, seed: int, duration_seconds: float, phase_names: Collection[str] = tuple(OWNERSHIP_PHASES)
) -> None:
    accepted_invoices: set[tuple[str, str]] = set()
    open_channels(client)
    empty_accounts(client)
    record_funds_checkpoint(client, "start", accepted_invoices)
    for name in (name for name in OWNERSHIP_PHASES if name in phase_names):
        with client.recorder.record_interval(name):
            OWNERSHIP_PHASES[name](client, random.Random(f"{seed} {name}"), duration_seconds)
        record_funds_checkpoint(client, name, accepted_invoices)
    close_channels(client)
    record_funds_checkpoint(client, "payouts", accepted_invoices)
