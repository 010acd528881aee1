"""The phases of the scenario `outages`, in which every forwarder keeps its disk."""

import random
import time
from dataclasses import replace
from functools import partial

from client import Client
from close_phases import close_channels, start_close
from faults import PROCESS_ACTIONS, Fault, end_fault, inject_faults, start_fault
from load import MIXED_CLASSES, generate_load
from observer import is_network_idle, record_checkpoint, record_exports
from payments import MANUAL_HOLD, hold_payments, prepare_payment, repeat_request, start_accepted_hold
from phases import is_route_usable, open_channels
from topology import HONEST_PAIRS, HUBS, LEDGER, LONG_EXPIRY_TICKS, NODES, ROUTE_DELTA_TICKS

SHORT_DISPUTE_WINDOW_TICKS = 100
PAYMENTS_PER_SECOND = 8
RESTORED_NODE = "alice"
DEPARTED_NODE = "mallory"


def has_channel_field(client: Client, node: str, peer: str, name: str, expected: object) -> bool:
    channels = client.fetch_json(node, "/v1/channels")
    return any(channel["peer"] == client.network.node_ids[peer] and channel[name] == expected for channel in channels)


def wait_for_channel_field(client: Client, node: str, peer: str, name: str, expected: object) -> None:
    description = f"{name} = {expected} in the channel of {node} with {peer}"
    client.wait_until(partial(has_channel_field, client, node, peer, name, expected), description)


def plan_long_outages(generator: random.Random, duration_seconds: float) -> list[Fault]:
    """Plan overlapping sequences for forwarders, endpoints and the ledger."""
    faults = []
    endpoints = tuple(node for node in NODES if node not in HUBS)
    for daemons, outages_seconds in ((HUBS, (11, 0.3, 3, 7)), (endpoints, (1, 7, 0.3, 11)), ((LEDGER,), (0.3, 0.3, 3))):
        index, start_seconds = 0, generator.uniform(2, 4)
        while index == 0 or start_seconds < duration_seconds:
            end_seconds = start_seconds + outages_seconds[index % len(outages_seconds)]
            action = generator.choice(PROCESS_ACTIONS)
            faults.append(Fault(action, generator.choice(daemons), start_seconds, end_seconds))
            index, start_seconds = index + 1, end_seconds + generator.uniform(1, 5)
    return faults


def run_shared_invoice_phase(client: Client, generator: random.Random, duration_seconds: float) -> None:
    with generate_load(client, generator.random(), PAYMENTS_PER_SECOND, ["shared"], HONEST_PAIRS):
        # The adds that wait for the paused receiver are refused or fulfilled only while their forwarder is down.
        inject_faults(client, [Fault("pause", "dave", 1, 2.3), Fault("kill", generator.choice(HUBS), 2.2, 13.2)])
        inject_faults(client, plan_long_outages(generator, duration_seconds))


def run_repeat_phase(client: Client, generator: random.Random) -> None:
    """Restore a node, which repeats payments that its backup lacks, and is asked for invoices that ended after it."""
    peer = "carol"
    for pair in ((RESTORED_NODE, peer), (peer, RESTORED_NODE)):
        client.wait_until(partial(is_route_usable, client, *pair), f"a route for {pair}")
    paid, cancelled = (prepare_payment(client, "routed", peer, RESTORED_NODE, {}) for _ in range(2))
    client.network.run_command("backup", f"{RESTORED_NODE}.backup", "-c", f"{RESTORED_NODE}/node.toml")
    cancelled.cancel_invoice()
    # The receiver, a distant forwarder and the only peer are down in turn, and then none.
    offline_nodes = [*generator.sample((peer, "hub2", "hub1"), 3), None]
    forgotten_payments = [prepare_payment(client, "ordinary", RESTORED_NODE, peer, {}) for _ in offline_nodes]
    for payment in (paid, *forgotten_payments):
        payment.complete_payment()
    record_checkpoint(client, "before_restore")

    inject_faults(client, [Fault("restored_disk", RESTORED_NODE)])
    client.wait_until(partial(is_network_idle, client), "an idle network after the restore")
    second_payment = replace(paid, sender="dave", request={**paid.request, "idempotency_key": "second-payer"})
    second_payment.record_intent("routed")
    for payment in (cancelled, second_payment):
        payment.expect_status("failed")
        payment.complete_payment()
    for offline_node, payment in zip(offline_nodes, forgotten_payments, strict=True):
        if offline_node:
            start_fault(client, Fault("kill", offline_node))
        request = {**payment.request, "expiry_tick": client.ledger_tick + LONG_EXPIRY_TICKS}
        repeat_request(client, RESTORED_NODE, request)
        if offline_node:
            end_fault(client, Fault("kill", offline_node))
        client.wait_until(partial(is_network_idle, client), "an idle network after a repeated request")


def run_departed_peer_phase(client: Client, generator: random.Random) -> None:
    """A peer of hub1 leaves with HTLCs in both directions. hub1 restarts, and must still reach every other result."""
    pairs = (("hub1", "carol"), ("bob", "hub1"), ("bob", "dave"))
    for pair in pairs:
        client.wait_until(partial(is_route_usable, client, *pair), f"a route for {pair}")
    start_accepted_hold(client, "timeout", "dave", DEPARTED_NODE).expect_status("failed")
    held, cancelled = (start_accepted_hold(client, name, DEPARTED_NODE, "dave") for name in ("held", "cancelled"))
    client.fetch_list(DEPARTED_NODE, "payments")
    start_fault(client, Fault("kill", DEPARTED_NODE))
    client.departed_nodes.add(DEPARTED_NODE)
    held.settle_invoice()
    cancelled.cancel_invoice()
    for action in generator.sample(("kill", "stop"), 2):
        with hold_payments(client, "hub1", "carol") as sent, hold_payments(client, "bob", "hub1") as received:
            for payment, status in zip((*sent, *received), ("settled", "settled", "failed") * 2, strict=True):
                payment.expect_status(status)
            inject_faults(client, [Fault(action, "hub1")])
            for end in (("hub1", "hub2"), ("hub2", "hub1"), ("hub1", "bob"), ("bob", "hub1")):
                wait_for_channel_field(client, *end, "is_active", True)
    with generate_load(client, generator.random(), PAYMENTS_PER_SECOND, MIXED_CLASSES, pairs):
        inject_faults(client, [Fault("kill", "hub1", 1.5, 2), Fault("stop", "hub1", 5, 5.5)])
        time.sleep(1)
    start_close(client, "hub1", DEPARTED_NODE, force=True)


def interrupt_settles(client: Client, killed_sender: str, running_sender: str, receivers: tuple[str, ...]) -> int:
    """Kill the hubs and `receivers` between a fulfill and its settle. Return the tick at which the last hops expire.

    `running_sender` runs until it has registered its openings and reported `settled`. `killed_sender` is killed after
    its decision to pay and before its registration timeout, so its HTLCs expire without a registration.
    """
    senders = (killed_sender, running_sender)
    payments = [
        prepare_payment(client, "late", sender, receiver, MANUAL_HOLD, expiry_ticks=100)
        for sender in senders
        for receiver in receivers * 2
    ]
    for payment in payments:
        payment.start_payment()
    for payment in payments:
        payment.wait_for_acceptance()
        payment.expect_status("settled")
    for sender in senders:
        start_fault(client, Fault("pause", sender))
    for payment in payments:
        payment.settle_invoice()
    amounts_msat = {payment.compute_hops()[0].amount_msat for payment in payments}

    def have_fulfills_arrived() -> bool:
        htlcs = client.fetch_json("hub1", "/v1/htlcs")
        return amounts_msat <= {htlc["amount_msat"] for htlc in htlcs if htlc["state"] == "fulfilled"}

    def has_killed_sender_decided() -> bool:
        keys = (payment.request["idempotency_key"] for payment in payments if payment.sender == killed_sender)
        return all(client.fetch_json(killed_sender, f"/v1/payments/{key}")["preimage"] for key in keys)

    client.wait_until(have_fulfills_arrived, "the fulfills at hub1")
    # A kill of hub1 could reset its connection before a sender has read the fulfills.
    start_fault(client, Fault("pause", "hub1"))
    for node in (*receivers, "hub3", "hub2"):
        start_fault(client, Fault("kill", node))
    for sender in senders:
        end_fault(client, Fault("pause", sender))
    client.wait_until(has_killed_sender_decided, f"the preimages at {killed_sender}")
    start_fault(client, Fault("kill", killed_sender))
    for payment in payments:
        if payment.sender == running_sender:
            payment.complete_payment()
    for node in (running_sender, "hub1"):
        start_fault(client, Fault("kill", node))
    return max(int(payment.request["expiry_tick"]) for payment in payments)


def force_close_channels(client: Client, ends: list[tuple[str, str]]) -> None:
    """The first node of each pair in `ends` closes the channel, and waits for its payout."""
    for end in ends:
        start_close(client, *end, force=True)
    for end in ends:
        wait_for_channel_field(client, *end, "state", "closed")


def run_long_outage_phase(client: Client, generator: random.Random) -> None:
    """Close channels while their other ends are down for the whole dispute window. dave's channel stays open."""
    receivers = ("carol", "dave")
    pairs = (("bob", "carol"), ("bob", "dave"), ("carol", "bob"), ("sink", "carol"))
    with generate_load(client, generator.random(), PAYMENTS_PER_SECOND, MIXED_CLASSES, pairs):
        time.sleep(2)
        expiry_tick = interrupt_settles(client, "bob", "alice", receivers)
        client.wait_until(lambda: client.ledger_tick > expiry_tick, f"tick {expiry_tick}")
        for node in receivers:
            end_fault(client, Fault("kill", node))
        # The senders and hub2 return only when a registration would be late for every hop.
        client.wait_for_tick(expiry_tick + ROUTE_DELTA_TICKS)
        for node in ("alice", "bob"):
            end_fault(client, Fault("kill", node))
        force_close_channels(client, [("carol", "hub3"), *generator.choice(([], [("bob", "hub1")]))])
        end_fault(client, Fault("kill", "hub2"))
        peers = generator.sample(("hub1", "hub3"), 2)
        force_close_channels(client, [("hub2", peer) for peer in peers[: generator.randrange(3)]])
        for node in peers:
            end_fault(client, Fault("kill", node))
            time.sleep(generator.uniform(0, 2))


def run_outage_phases(client: Client, seed: int, duration_seconds: float) -> None:
    generator = random.Random(seed)
    open_channels(client)
    for name, run_phase in (
        ("shared_invoices", partial(run_shared_invoice_phase, duration_seconds=duration_seconds)),
        ("repeats", run_repeat_phase),
        ("departed_peer", run_departed_peer_phase),
        ("long_outage", run_long_outage_phase),
    ):
        with client.recorder.record_interval(name):
            run_phase(client, generator)
        record_checkpoint(client, name)
    record_exports(client)
    close_channels(client)
