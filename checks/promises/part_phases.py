"""The phases of the scenario `parts`, in which every payment needs both channels of its sender."""

import itertools
import random
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from client import Client
from close_phases import close_channels, start_close
from faults import Fault, inject_faults, plan_process_faults
from phases import open_channels
from topology import CAPACITY_MSAT, NODES

MAX_HTLC_MSAT = 20_000_000
# The in-flight cap of each channel of a sender.
SENDER_CAP_MSAT = 50_000_000
AMOUNTS_MSAT = range(SENDER_CAP_MSAT + 1, SENDER_CAP_MSAT * 17 // 10)
BYPASS_CAPACITY_MSAT = CAPACITY_MSAT // 4
# The opener, its peer and the push. Each sender gets a second channel. hub1 has no balance on the last one at first.
BYPASS_CHANNELS = (
    *(
        (node, peer, BYPASS_CAPACITY_MSAT // 2)
        for node, peer in (
            ("alice", "hub2"),
            ("carol", "hub2"),
            ("mallory", "hub3"),
            ("sink", "hub2"),
            ("bob", "hub3"),
            ("dave", "hub1"),
        )
    ),
    ("hub3", "hub1", 0),
)
PAIRS = (("alice", "carol"), ("carol", "alice"), ("mallory", "sink"), ("sink", "mallory"), ("bob", "dave"))
# No two of them share a channel. bob pays only dave, so the records of the other pairs stay exact.
RESTORED_NODES = ("hub2", "bob", "dave")
KEY_INDICES = itertools.count()


def run_large_payment(client: Client, pair: tuple[str, str], amounts_msat: range, generator: random.Random) -> None:
    (sender, receiver), amount_msat = pair, generator.choice(amounts_msat)
    hold = {"duration_ms": generator.choice((0, 0, 300)), "action": generator.choice(("settle",) * 7 + ("fail",))}
    invoice = client.fetch_json(receiver, "/v1/invoices", {"amount_msat": amount_msat, "hold": hold})
    max_parts = generator.choice((8, 16))
    request = {"invoice": invoice["invoice"], "idempotency_key": f"parts-{next(KEY_INDICES)}", "max_parts": max_parts}
    response = client.retry_request(sender, "/v1/payments", request)
    if response.status == 200:
        fields = {"sender": sender, "receiver": receiver, "max_parts": max_parts}
        client.recorder.write_entry("large_payment", **fields, payment=response.body)
    else:
        client.recorder.write_entry("refused_payment", sender=sender, receiver=receiver, amount_msat=amount_msat)


@contextmanager
def generate_large_payments(
    client: Client, seed: float, pairs: Sequence[tuple[str, str]], amounts_msat: range
) -> Iterator[None]:
    """Run one client for each of `pairs` until the block exits."""
    is_finished = threading.Event()

    def run_payments(index: int) -> None:
        generator = random.Random(f"{seed} {index}")
        while not is_finished.wait(generator.uniform(0, 0.05)):
            run_large_payment(client, pairs[index], amounts_msat, generator)

    with ThreadPoolExecutor(len(pairs)) as executor:
        futures = [executor.submit(run_payments, index) for index in range(len(pairs))]
        try:
            yield
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def restore_nodes(client: Client, generator: random.Random, nodes: Sequence[str]) -> None:
    for node in generator.sample(nodes, len(nodes)):
        (client.network.directory / f"{node}.backup").unlink(missing_ok=True)
        client.network.run_node_command(node, "backup", f"{node}.backup")
        inject_faults(client, [Fault("restored_disk", node, generator.uniform(0.1, 1), 1.2)])
        time.sleep(2)


def force_close_bypasses(client: Client, generator: random.Random) -> None:
    for node, peer, _ in generator.sample(BYPASS_CHANNELS, len(BYPASS_CHANNELS)):
        time.sleep(generator.uniform(0.5, 1.5))
        start_close(client, node, peer, force=True)


def is_drained(client: Client) -> bool:
    client.network.require_running_daemons()
    return not any(client.fetch_json(node, "/v1/getinfo")["pending_htlc_count"] for node in NODES)


def has_two_active_channels(client: Client, node: str) -> bool:
    return bool(client.fetch_json(node, "/v1/getinfo")["active_channel_count"] == 2)


def record_final_states(client: Client, nodes: Sequence[str]) -> None:
    client.wait_until(lambda: is_drained(client), "the end of every HTLC")
    for node in dict.fromkeys(nodes):
        client.recorder.write_entry(
            "final_state",
            node=node,
            invoices=client.fetch_list(node, "invoices"),
            payments=client.fetch_list(node, "payments"),
            totals=client.fetch_json(node, "/v1/getinfo")["totals"],
        )


def run_part_phases(client: Client, seed: int, duration_seconds: float) -> None:
    generator = random.Random(seed)
    open_channels(client)
    for node, peer, push_msat in BYPASS_CHANNELS:
        body = {"peer": client.network.node_ids[peer], "capacity_msat": BYPASS_CAPACITY_MSAT, "push_msat": push_msat}
        scid = client.fetch_json(node, "/v1/channels", body)["scid"]
        fields = {"capacity_msat": BYPASS_CAPACITY_MSAT, "opener": node, "peer": peer, "push_msat": push_msat}
        client.recorder.write_entry("bypass_channel", scid=scid, **fields)
    for sender, _ in PAIRS:
        client.wait_until(partial(has_two_active_channels, client, sender), f"both channels of {sender}")
        client.fetch_json(sender, "/v1/chanpolicy", {"max_in_flight_msat": SENDER_CAP_MSAT})
    with generate_large_payments(client, generator.random(), PAIRS, AMOUNTS_MSAT):
        with client.recorder.record_interval("process_faults"):
            inject_faults(client, plan_process_faults(generator, duration_seconds))
        with client.recorder.record_interval("restores"):
            restore_nodes(client, generator, RESTORED_NODES * 2)
        with client.recorder.record_interval("force_closes"):
            force_close_bypasses(client, generator)
            time.sleep(2)
    record_final_states(client, list(itertools.chain(*PAIRS)))
    close_channels(client)
