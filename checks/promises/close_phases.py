"""The phases that close the channels."""

import random
import time
from functools import partial

from client import Client
from faults import Fault, inject_faults
from load import HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, generate_load
from payments import hold_payments
from topology import CHANNELS, FORCE_CLOSED_CHANNEL, HONEST_PAIRS, LEDGER


def start_close(client: Client, node: str, peer: str, *, force: bool) -> None:
    client.closed_channels.add(frozenset((node, peer)))
    client.recorder.write_entry("close", nodes=[node, peer])
    for channel in client.fetch_json(node, "/v1/channels"):
        if channel["peer"] == client.network.node_ids[peer]:
            client.fetch_json(node, f"/v1/channels/{channel['scid']}/close", {"force": force})


def run_force_close_phase(client: Client, generator: random.Random) -> None:
    """Force-close a channel with pending HTLCs, and kill both of its ends and the ledger in the dispute window."""
    node, peer = generator.sample(FORCE_CLOSED_CHANNEL, 2)
    # Only hub1 has the history to count the upfront fees of the adds that the close cuts off.
    pairs = [pair for pair in HONEST_PAIRS if pair[0] != "carol"]
    with (
        client.recorder.record_interval("force_close"),
        generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, pairs),
        hold_payments(client, "bob", "dave"),
    ):
        time.sleep(1.5)
        start_close(client, node, peer, force=True)
        inject_faults(client, [Fault("kill", name, generator.random(), 1.2) for name in (node, peer, LEDGER)])


def close_channels(client: Client) -> None:
    for channel in CHANNELS:
        if frozenset(channel) not in client.closed_channels:
            start_close(client, *channel, force=False)
    nodes = client.get_remaining_nodes()
    client.wait_until(
        lambda: all(client.fetch_json(node, "/v1/getinfo")["channel_count"] == 0 for node in nodes), "closed channels"
    )
    for node in nodes:
        client.fetch_json(node, "/v1/channels")
    for node, node_id in client.network.node_ids.items():
        client.wait_until(partial(client.query_ledger, "account", node_id), f"the ledger account of {node}")
