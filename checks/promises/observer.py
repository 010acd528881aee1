"""Read the network's state: periodic samples under load, and complete checkpoints after a drain."""

import http.client
import json
from contextlib import closing, suppress
from functools import partial
from itertools import islice

from client import TIMEOUT_SECONDS, Client
from topology import CHANNELS, HUBS, MAX_RESERVATION_MARGIN_TICKS, ROUTE_DELTA_TICKS

EVENTS_PER_CONNECTION = 50
NOTICE_TIMEOUT_SECONDS = 10


def sample_channels(client: Client, node: str) -> None:
    while not client.is_stopping.wait(0.4):
        client.send_request(node, "/v1/channels")


def sample_ledger(client: Client) -> None:
    while not client.is_stopping.wait(0.4):
        client.query_ledger("status")


def sample_forwards(client: Client, node: str) -> None:
    while not client.is_stopping.wait(0.4):
        client.send_request(node, "/v1/forwards?reverse=true&limit=10")


def follow_events(client: Client, node: str) -> None:
    """Record the event stream, and resume it from the last cursor after each `EVENTS_PER_CONNECTION` lines."""
    path = "/v1/events"
    while not client.is_stopping.wait(0.2) and node not in client.network.retired_machines:
        machine = client.network.machines[node]
        connection = http.client.HTTPConnection(*client.network.get_api_address(machine.name), timeout=TIMEOUT_SECONDS)
        with closing(connection), suppress(OSError, http.client.HTTPException):
            connection.request("GET", path, headers=client.get_headers(node))
            response = connection.getresponse()
            for line in islice(response, EVENTS_PER_CONNECTION):
                if response.status == 200 and line.endswith(b"\n"):
                    event = json.loads(line)
                    client.recorder.write_entry("event", node=machine.node, machine=machine.name, **event)
                    path = f"/v1/events?cursor={event['cursor']}"


def wait_for_info(client: Client, name: str, field_name: str, expected: object) -> None:
    client.wait_until(
        lambda: client.fetch_json(name, "/v1/getinfo")[field_name] == expected, f"{field_name} = {expected} at {name}"
    )


def is_network_idle(client: Client) -> bool:
    client.network.require_running_daemons()
    for node in client.get_remaining_nodes():
        info = client.fetch_json(node, "/v1/getinfo")
        channel_count = sum(node in channel for channel in CHANNELS if frozenset(channel) not in client.closed_channels)
        is_connected = info["channel_count"] == info["active_channel_count"] == channel_count
        if info["pending_htlc_count"] or info["pending_payment_count"] or not is_connected:
            return False
    return True


def wait_for_idle_network(client: Client, name: str) -> None:
    try:
        client.wait_until(partial(is_network_idle, client), f"an idle network at checkpoint {name}")
    finally:
        for node in client.get_remaining_nodes():
            client.send_request(node, "/v1/htlcs")


def are_invoices_resolved(client: Client) -> bool:
    invoices = (invoice for node in client.get_remaining_nodes() for invoice in client.fetch_list(node, "invoices"))
    return all(invoice["status"] != "accepted" for invoice in invoices)


def wait_for_reservations(client: Client, stall_ticks: int = 0) -> None:
    """Wait until no unfulfilled hold with a plain lock is within its reservation and `stall_ticks`.

    Only a closed channel, or a fault since the last checkpoint, can make a cancellation wait for those.
    """
    entry_times = client.recorder.last_entry_times
    has_fault = any(entry_times.get(kind, 0) > entry_times.get("checkpoint", 0) for kind in ("fault", "cut"))
    if not (has_fault or client.closed_channels):
        return
    delay_ticks = ROUTE_DELTA_TICKS + MAX_RESERVATION_MARGIN_TICKS + stall_ticks
    while any(
        (invoice["status"], invoice["lock_kind"]) == ("accepted", "plain")
        and invoice["payment_hash"] not in client.fulfilled_hashes.get(client.network.machines[node].name, ())
        and client.ledger_tick < invoice["htlc_expiry_tick"] + delay_ticks
        for node in client.get_remaining_nodes()
        for invoice in client.fetch_list(node, "invoices")
    ):
        client.wait_for_tick(client.ledger_tick + 10)


def record_checkpoint(client: Client, name: str) -> None:
    wait_for_idle_network(client, name)
    wait_for_reservations(client)
    if client.closed_channels:
        client.poll_condition(partial(are_invoices_resolved, client), NOTICE_TIMEOUT_SECONDS)
    for node in client.get_remaining_nodes():
        for resource in ("getinfo", "channels", "fees"):
            client.fetch_json(node, f"/v1/{resource}", checkpoint=name)
        for resource in ("payments", "invoices", "forwards"):
            client.fetch_list(node, resource, name)
    client.fetch_ledger_status(name)
    client.recorder.write_entry("checkpoint", name=name)


def record_exports(client: Client) -> None:
    for hub in HUBS:
        text = client.network.run_node_command(hub, "export")
        client.recorder.write_entry("export", node=hub, text=text)
