"""The phases of the scenario `parts`, in which every payment exceeds the largest HTLC of every channel."""

import itertools
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from client import Client
from close_phases import start_close
from faults import Fault, inject_faults, plan_process_faults
from phases import open_channels
from topology import CAPACITY_MSAT, NODES

MAX_HTLC_MSAT = 20_000_000
BYPASS_CAPACITY_MSAT = CAPACITY_MSAT // 4
# They give each pair several routes. The second one is opened with all of its capacity on the side that does not forward.
BYPASS_CHANNELS = (
    ("alice", "hub2", BYPASS_CAPACITY_MSAT // 2),
    ("hub3", "hub1", 0),
    ("carol", "hub2", BYPASS_CAPACITY_MSAT // 2),
)
PAIRS = (("alice", "carol"), ("carol", "alice"), ("bob", "dave"))
# No two of them share a channel. bob pays only dave, so the records of alice and carol stay exact.
RESTORED_NODES = ("hub2", "bob", "dave")
CLIENT_COUNT_PER_PAIR = 4
KEY_INDICES = itertools.count()


def run_large_payment(client: Client, sender: str, receiver: str, generator: random.Random) -> None:
    hold = {"duration_ms": generator.choice((0, 0, 300)), "action": generator.choice(("settle",) * 7 + ("fail",))}
    body = {"amount_msat": generator.randrange(MAX_HTLC_MSAT + 1, 5 * MAX_HTLC_MSAT), "hold": hold}
    invoice = client.fetch_json(receiver, "/v1/invoices", body)
    max_parts = generator.choice((8, 16))
    request = {"invoice": invoice["invoice"], "idempotency_key": f"parts-{next(KEY_INDICES)}", "max_parts": max_parts}
    response = client.retry_request(sender, "/v1/payments", request)
    if response.status == 200:
        client.recorder.write_entry("large_payment", sender=sender, max_parts=max_parts, payment=response.body)


@contextmanager
def generate_large_payments(client: Client, seed: float) -> Iterator[None]:
    is_finished = threading.Event()

    def run_payments(index: int, sender: str, receiver: str) -> None:
        generator = random.Random(f"{seed} {index}")
        while not is_finished.wait(generator.uniform(0, 0.3)):
            run_large_payment(client, sender, receiver, generator)

    pairs = PAIRS * CLIENT_COUNT_PER_PAIR
    with ThreadPoolExecutor(len(pairs)) as executor:
        futures = [executor.submit(run_payments, index, *pair) for index, pair in enumerate(pairs)]
        try:
            yield
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def restore_nodes(client: Client, generator: random.Random) -> None:
    for node in generator.sample(RESTORED_NODES * 2, 2 * len(RESTORED_NODES)):
        (client.network.directory / f"{node}.backup").unlink(missing_ok=True)
        client.network.run_node_command(node, "backup", f"{node}.backup")
        inject_faults(client, [Fault("restored_disk", node, generator.uniform(0.1, 1), 1.2)])
        time.sleep(2)


def force_close_bypasses(client: Client, generator: random.Random) -> None:
    for node, peer, _ in BYPASS_CHANNELS:
        time.sleep(generator.uniform(0.5, 1.5))
        start_close(client, node, peer, force=True)


def is_drained(client: Client) -> bool:
    client.network.require_running_daemons()
    return not any(client.fetch_json(node, "/v1/getinfo")["pending_htlc_count"] for node in NODES)


def run_part_phases(client: Client, seed: int, duration_seconds: float) -> None:
    generator = random.Random(seed)
    open_channels(client)
    for node, peer, push_msat in BYPASS_CHANNELS:
        body = {"peer": client.network.node_ids[peer], "capacity_msat": BYPASS_CAPACITY_MSAT, "push_msat": push_msat}
        scid = client.fetch_json(node, "/v1/channels", body)["scid"]
        client.recorder.write_entry("bypass_channel", scid=scid, capacity_msat=BYPASS_CAPACITY_MSAT)
    with generate_large_payments(client, generator.random()):
        with client.recorder.record_interval("process_faults"):
            inject_faults(client, plan_process_faults(generator, duration_seconds))
        with client.recorder.record_interval("restores"):
            restore_nodes(client, generator)
        with client.recorder.record_interval("force_closes"):
            force_close_bypasses(client, generator)
            time.sleep(2)
    client.wait_until(lambda: is_drained(client), "the end of every HTLC")
    for node in dict.fromkeys(itertools.chain(*PAIRS)):
        client.recorder.write_entry(
            "final_state",
            node=node,
            invoices=client.fetch_list(node, "invoices"),
            payments=client.fetch_list(node, "payments"),
            totals=client.fetch_json(node, "/v1/getinfo")["totals"],
        )
