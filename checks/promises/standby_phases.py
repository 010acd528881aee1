"""The phases of the scenario `standby`, in which nodes lose one member of an in-sync pair under load."""

import random
import shutil
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from client import Client
from close_phases import close_channels
from faults import Fault, end_fault, start_fault
from load import MIXED_CLASSES, generate_load
from network import Machine
from observer import record_checkpoint, record_exports
from payments import Payment, hold_payments, prepare_payment
from phases import open_channels
from topology import HONEST_PAIRS, STANDBY_HOST_DAEMON

FAILURE_TIMEOUT_MS = 1000
PAYMENTS_PER_SECOND = 15
REPEATED_KEY_COUNT = 10
# The nodes that fail at the same time. All are on the route from alice to carol.
STANDBY_PHASES = {
    "sender": ("alice",),
    "forwarder": ("hub2",),
    "receiver": ("carol",),
    "all_pairs": ("alice", "hub2", "hub3", "carol"),
}
# The role of the failing member, and the action.
MEMBER_FAULTS = (
    *(("primary", action) for action in ("kill", "pause", "empty_disk", "stale_disk", "stop")),
    *(("standby", action) for action in ("kill", "pause", "empty_disk")),
)


def follow_primary(client: Client, member: Machine, incarnations: dict[Machine, int]) -> None:
    """Direct the node's clients to `member` whenever it is the primary with the highest of `incarnations`."""
    while not client.is_stopping.wait(0.2):
        response = client.send_request(member.name, "/v1/standby")
        if response.status == 200 and response.body["role"] == "primary":
            incarnations[member] = response.body["incarnation"]
            if incarnations[member] == max(incarnations.values()):
                client.network.machines[member.node] = member


def find_synchronized_members(client: Client, nodes: Sequence[str], role: str) -> list[Machine] | None:
    """Return the member with `role` of each of `nodes`, or None unless every member reports `in_sync`."""
    members = []
    for node in nodes:
        members_by_role = {}
        for member in client.network.members[node]:
            response = client.send_request(member.name, "/v1/standby")
            if response.status == 200 and response.body["state"] == "in_sync":
                members_by_role[response.body["role"]] = member
        if set(members_by_role) != {"primary", "standby"}:
            client.network.require_running_daemons()
            return None
        members.append(members_by_role[role])
    return members


def wait_for_members(client: Client, nodes: Sequence[str], role: str) -> list[Machine]:
    return client.wait_until(partial(find_synchronized_members, client, nodes, role), f"in_sync at {nodes}")


def start_standbys(client: Client, nodes: Sequence[str]) -> None:
    network = client.network
    if network.host_daemons:
        network.host_daemons.append(STANDBY_HOST_DAEMON)
        network.start_daemon(STANDBY_HOST_DAEMON)
    for node in nodes:
        network.start_daemon(network.add_standby(node).name)
        incarnations = dict.fromkeys(network.members[node], 0)
        for member in network.members[node]:
            client.samplers.append(threading.Thread(target=follow_primary, args=(client, member, incarnations)))
            client.samplers[-1].start()


def copy_member_disks(client: Client, nodes: Sequence[str]) -> None:
    """Copy the data directory of both members of each of `nodes` for `stale_disk`, each while it is killed."""
    for members in zip(*(client.network.members[node] for node in nodes), strict=True):
        wait_for_members(client, nodes, "primary")
        for member in members:
            fault = Fault("kill", member.name)
            start_fault(client, fault)
            shutil.rmtree(member.directory / "stale-data", ignore_errors=True)
            shutil.copytree(member.directory / "data", member.directory / "stale-data")
            end_fault(client, fault)


def settle_probe(client: Client) -> Payment | None:
    payment = prepare_payment(client, "ordinary", "alice", "carol", {})
    response = client.retry_request("alice", "/v1/payments", payment.request)
    return payment if response.status == 200 and response.body["status"] == "settled" else None


def wait_for_resumption(client: Client, failed_members: list[Machine]) -> Payment:
    """Return a new payment that has settled over every pair while `failed_members` are down."""
    machines = client.network.machines
    client.wait_until(
        lambda: all(machines[member.node] != member for member in failed_members),
        f"a takeover from {[member.name for member in failed_members]}",
    )
    return client.wait_until(partial(settle_probe, client), "a settled payment from alice to carol")


def resume_members(client: Client, members: list[Machine], probe: Payment) -> None:
    """Resume the paused `members` with queued requests, which they can answer only from outdated state."""
    with ThreadPoolExecutor(4 * len(members)) as executor:
        futures = [
            executor.submit(client.send_request, member.name, path, body)
            for member in members
            for path, body in (
                ("/v1/channels", None),
                ("/v1/invoices", {"amount_msat": 1000}),
                (probe.invoice_path, None),
                (f"/v1/payments/{probe.request['idempotency_key']}", None),
            )
        ]
        time.sleep(0.2)
        for member in members:
            end_fault(client, Fault("pause", member.name))
        for future in futures:
            future.result()


def fail_members(client: Client, nodes: Sequence[str], role: str, action: str) -> None:
    """Apply `action` to the member with `role` of each of `nodes`, and undo it only after forwarding has resumed."""
    wait_for_members(client, nodes, role)
    with hold_payments(client, "alice", "carol"):
        payments = [prepare_payment(client, "repeated", "alice", "carol", {}) for _ in range(REPEATED_KEY_COUNT)]
        for payment in payments:
            payment.start_payment()
        members = wait_for_members(client, nodes, role)
        start_time = client.recorder.get_time()
        for member in members:
            start_fault(client, Fault(action, member.name))
        probe = wait_for_resumption(client, members)
        client.recorder.write_entry(
            "resumption",
            start_time=start_time,
            role=role,
            action=action,
            machines=[member.name for member in members],
            key=probe.request["idempotency_key"],
        )
        for payment in payments:
            payment.start_payment()
        if action == "pause":
            resume_members(client, members, probe)
        else:
            for member in members:
                end_fault(client, Fault(action, member.name))
    for payment in payments:
        payment.complete_payment()


def run_standby_phases(
    client: Client, seed: int, duration_seconds: float, phase_names: Sequence[str] = tuple(STANDBY_PHASES)
) -> None:
    generator = random.Random(seed)
    mean_gap_seconds = duration_seconds / (len(STANDBY_PHASES) * len(MEMBER_FAULTS))
    open_channels(client)
    start_standbys(client, sorted({node for name in phase_names for node in STANDBY_PHASES[name]}))
    for name in phase_names:
        nodes = STANDBY_PHASES[name]
        with (
            client.recorder.record_interval(name),
            generate_load(client, generator.random(), PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS),
        ):
            time.sleep(1)  # The copies must contain pending HTLCs.
            copy_member_disks(client, nodes)
            for role, action in generator.sample(MEMBER_FAULTS, len(MEMBER_FAULTS)):
                time.sleep(generator.uniform(0, 2 * mean_gap_seconds))
                fail_members(client, nodes, role, action)
            wait_for_members(client, nodes, "primary")
        record_checkpoint(client, name)
    record_exports(client)
    close_channels(client)
