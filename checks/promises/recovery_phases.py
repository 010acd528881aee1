"""The phases in which the ledger loses its leader, and in which nodes are restored from backups."""

import random
import time
from functools import partial

from client import Client
from faults import DISK_ACTIONS, Fault, copy_disks, end_fault, find_leader, start_fault
from load import HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, generate_load
from observer import is_network_idle
from payments import hold_payments, repeat_request, run_payment
from topology import HONEST_PAIRS, LONG_EXPIRY_TICKS

# These nodes neither pay nor receive during the restores, so their true state is that of the checkpoint `backups`.
RESTORED_ENDPOINTS = ("alice", "carol")
RESTORED_NODES = (*RESTORED_ENDPOINTS, "hub2")
# Exceeds the time for which a restarted node waits for its peers before it retries a payment.
PEER_OUTAGE_SECONDS = 6


def run_failover_phase(client: Client, generator: random.Random) -> None:
    """Keep each faulty leader down until a payment has timed out, which requires a statement of the ledger."""
    with generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS):
        for action in generator.sample(("pause", *DISK_ACTIONS), 3):
            client.wait_until(client.network.have_replicas_joined, "every replica to join the cluster")
            fault = Fault(action, find_leader(client))
            start_fault(client, fault)
            with client.recorder.record_interval(f"leader_{action}"):
                client.fetch_ledger_status()
                run_payment(client, "timeout", "alice", "carol", 0)
                client.fetch_ledger_status()
            end_fault(client, fault)


def copy_replica_disks(client: Client) -> None:
    """Copy each replica's disk before any channel opens, so that a stale replica lacks confirmed transactions."""
    client.fetch_ledger_status()
    copy_disks(client, client.network.replicas)


def run_backup_phase(client: Client, generator: random.Random) -> None:
    with generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS):
        time.sleep(1)
        with hold_payments(client, *RESTORED_ENDPOINTS):
            for node in generator.sample(RESTORED_NODES, len(RESTORED_NODES)):
                client.network.run_command("backup", f"{node}.backup", "-c", f"{node}/node.toml")
        time.sleep(1)


def poll_restored_endpoints(client: Client, duration_seconds: float) -> None:
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        for node in RESTORED_ENDPOINTS:
            for resource in ("getinfo", "channels", "htlcs", "peers"):
                client.send_request(node, f"/v1/{resource}")
        time.sleep(0.02)


def restore_nodes(client: Client, offline_peer: str, paid_hashes: set[str]) -> None:
    """Restore each backup while `offline_peer` is down, and try to cancel the invoices that were paid after it."""
    outage = Fault("kill", offline_peer)
    start_fault(client, outage)
    for node in RESTORED_NODES:
        start_fault(client, Fault("restored_disk", node))
    for node in RESTORED_NODES:
        end_fault(client, Fault("restored_disk", node))
    poll_restored_endpoints(client, PEER_OUTAGE_SECONDS)
    for node in RESTORED_ENDPOINTS:
        client.fetch_list(node, "payments")
        for invoice in client.fetch_list(node, "invoices"):
            if invoice["status"] != "settled" and invoice["payment_hash"] in paid_hashes:
                client.send_request(node, f"/v1/invoices/{invoice['payment_hash']}/cancel", {})
    end_fault(client, outage)
    poll_restored_endpoints(client, 2)


def run_restore_phase(client: Client, generator: random.Random) -> None:
    """Restore twice, repeat alice's newest settled payments, which her backup lacks, and resume all payments."""
    settled = [payment for payment in client.fetch_list("alice", "payments") if payment["status"] == "settled"]
    with client.recorder.record_interval("restores"):
        for offline_peer in generator.sample(("hub1", "hub3"), 2):
            with generate_load(
                client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, [("bob", "dave")]
            ):
                time.sleep(1)
                restore_nodes(client, offline_peer, {payment["payment_hash"] for payment in settled})
    client.wait_until(partial(is_network_idle, client), "an idle network after the restores")
    for key in (payment["idempotency_key"] for payment in settled[-10:]):
        request = {**client.payment_requests[key], "expiry_tick": client.ledger_tick + LONG_EXPIRY_TICKS}
        repeat_request(client, "alice", request)
    with generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS):
        time.sleep(2)
