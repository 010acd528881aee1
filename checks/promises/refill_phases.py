"""The phases of the scenario `refills`, in which one-way traffic depends on the hubs' automatic refills."""

import itertools
import random
import time
from functools import partial

from client import Client
from close_phases import close_channels, start_close
from faults import inject_faults, plan_process_faults
from part_phases import generate_large_payments, is_drained, record_final_states, restore_nodes
from phases import open_channels
from topology import HUBS

PAIRS = (("alice", "carol"), ("mallory", "carol"), ("alice", "carol"))
REFILLED_CHANNELS = (("hub1", "hub2"), ("hub2", "hub3"), ("hub3", "carol"))
# About 40 payments.
WORKING_BALANCE_MSAT = 2_000_000_000
AMOUNTS_MSAT = range(30_000_000, 70_000_000)


def record_hub_funds(client: Client, name: str) -> None:
    for hub in HUBS:
        query = partial(client.query_ledger, "account", client.network.node_ids[hub])
        account = client.wait_until(query, f"the ledger account of {hub}")
        client.recorder.write_entry("hub_funds", name=name, node=hub, account=account)


def has_equal_counts(client: Client) -> bool:
    """Return whether the ledger applies no transaction for two seconds, in which a refill would continue."""
    counts = client.fetch_ledger_status()["transaction_counts"]
    time.sleep(2)
    return bool(counts == client.fetch_ledger_status()["transaction_counts"])


def run_refill_phases(client: Client, seed: int, duration_seconds: float) -> None:
    generator = random.Random(seed)
    open_channels(client)
    for node, peer in REFILLED_CHANNELS:
        channels = client.fetch_json(node, "/v1/channels")
        channel = next(item for item in channels if item["peer"] == client.network.node_ids[peer])
        body = {"amount_msat": channel["local_balance_msat"] - WORKING_BALANCE_MSAT}
        client.fetch_json(node, f"/v1/channels/{channel['scid']}/spliceout", body)
    record_hub_funds(client, "start")
    with generate_large_payments(client, generator.random(), PAIRS, AMOUNTS_MSAT):
        with client.recorder.record_interval("process_faults"):
            inject_faults(client, plan_process_faults(generator, duration_seconds))
        with client.recorder.record_interval("restores"):
            restore_nodes(client, generator, ("hub2",) * 5)
        with client.recorder.record_interval("recovery"):
            time.sleep(duration_seconds / 2)
    client.wait_until(partial(is_drained, client), "the end of every HTLC")
    client.wait_until(partial(has_equal_counts, client), "the end of every refill")
    record_hub_funds(client, "end")
    with generate_large_payments(client, generator.random(), PAIRS, AMOUNTS_MSAT):
        for channel in (("alice", "hub1"), generator.choice(REFILLED_CHANNELS)):
            time.sleep(generator.uniform(1, 3))
            start_close(client, *generator.sample(channel, 2), force=True)
    record_final_states(client, list(itertools.chain(*PAIRS)))
    close_channels(client)
