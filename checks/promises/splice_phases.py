"""The phases of the scenario `splices`, in which operators empty and refill channels under load and faults."""

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from client import Client
from close_phases import close_channels, run_force_close_phase
from load import MIXED_CLASSES, generate_load
from observer import record_checkpoint
from phases import open_channels, run_disk_fault_phase, run_process_fault_phase
from standby_phases import PAYMENTS_PER_SECOND, fail_members, start_standbys
from topology import HONEST_PAIRS

SPLICED_CHANNELS = (("alice", "hub1"), ("hub1", "hub2"), ("hub2", "hub3"), ("hub3", "carol"), ("hub3", "dave"))
# A few seconds of payments. A splice leaves at most twice this balance, so the payments depend on the deposits.
WORKING_BALANCE_MSAT = 100_000_000
KEY_INDICES = itertools.count()


def run_splice(client: Client, node: str, peer: str, generator: random.Random) -> None:
    """Move the balance of `node` towards a random target, and repeat the request if it has succeeded."""
    channels = client.fetch_json(node, "/v1/channels")
    channel = next((item for item in channels if item["peer"] == client.network.node_ids[peer]), None)
    if not channel:  # An empty disk has no channels before the ledger lists them.
        return
    change_msat = generator.randrange(2 * WORKING_BALANCE_MSAT) - channel["local_balance_msat"] or 1
    path = f"/v1/channels/{channel['scid']}/{'splicein' if change_msat > 0 else 'spliceout'}"
    body = {"amount_msat": abs(change_msat), "idempotency_key": f"splice-{next(KEY_INDICES)}"}

    def get_final_status() -> int | None:
        status = client.retry_request(node, path, body).status
        return None if status == 404 else status

    statuses = [client.wait_until(get_final_status, f"a result of {path} at {node}")]
    if statuses == [200]:
        time.sleep(generator.random())
        statuses.append(client.wait_until(get_final_status, f"a repeated result of {path} at {node}"))
    client.recorder.write_entry("splice", node=node, peer=peer, change_msat=change_msat, statuses=statuses)


@contextmanager
def generate_splices(client: Client, seed: float) -> Iterator[None]:
    """Splice from both ends of each of `SPLICED_CHANNELS` until the block exits."""
    is_finished = threading.Event()

    def run_splices(node: str, peer: str) -> None:
        generator = random.Random(f"{seed} {node} {peer}")
        while not is_finished.wait(generator.uniform(0, 0.5)):
            run_splice(client, node, peer, generator)

    ends = [end for channel in SPLICED_CHANNELS for end in (channel, channel[::-1])]
    with ThreadPoolExecutor(len(ends)) as executor:
        futures = [executor.submit(run_splices, *end) for end in ends]
        try:
            yield
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def run_takeover_phase(client: Client, generator: random.Random) -> None:
    start_standbys(client, ["hub3"])
    with (
        client.recorder.record_interval("takeovers"),
        generate_load(client, generator.random(), PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS),
    ):
        for action in ("kill", "pause", "empty_disk"):
            fail_members(client, ["hub3"], "primary", action)


def run_splice_phases(client: Client, seed: int, duration_seconds: float) -> None:
    generator = random.Random(seed)
    open_channels(client)
    phases: dict[str, Callable[[Client, random.Random], None]] = {
        "process_faults": partial(run_process_fault_phase, duration_seconds=0.6 * duration_seconds),
        "disk_faults": partial(run_disk_fault_phase, duration_seconds=0.4 * duration_seconds),
        "takeovers": run_takeover_phase,
        "force_close": run_force_close_phase,
    }
    for name, run_phase in phases.items():
        with generate_splices(client, generator.random()):
            run_phase(client, generator)
        record_checkpoint(client, name)
    close_channels(client)
