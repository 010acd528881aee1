"""Read the network's state: periodic samples under load, and complete checkpoints after a drain."""

from functools import partial

from client import Client
from topology import CHANNELS, NODES


def sample_channels(client: Client, node: str) -> None:
    while not client.is_stopping.wait(0.4):
        client.send_request(node, "/v1/channels")


def sample_ledger(client: Client) -> None:
    while not client.is_stopping.wait(0.4):
        client.query_ledger("status")


def is_network_idle(client: Client) -> bool:
    client.network.require_running_daemons()
    for node in NODES:
        info = client.fetch_json(node, "/v1/getinfo")
        channel_count = sum(node in channel for channel in CHANNELS)
        if info["pending_htlc_count"] or info["pending_payment_count"] or info["active_channel_count"] != channel_count:
            return False
    return True


def record_checkpoint(client: Client, name: str) -> None:
    try:
        client.wait_until(partial(is_network_idle, client), f"active channels without HTLCs at checkpoint {name}")
    finally:
        for node in NODES:
            client.send_request(node, "/v1/htlcs")
    for node in NODES:
        for resource in ("getinfo", "channels"):
            client.fetch_json(node, f"/v1/{resource}", checkpoint=name)
        for resource in ("payments", "invoices", "forwards"):
            start_index: int | None = 0
            while start_index is not None:
                path = f"/v1/{resource}?limit=1000&start_index={start_index}"
                start_index = client.fetch_json(node, path, checkpoint=name)["next_index"]
    client.wait_until(partial(client.query_ledger, "status", checkpoint=name), "the ledger's status")
    client.recorder.write_entry("checkpoint", name=name)
