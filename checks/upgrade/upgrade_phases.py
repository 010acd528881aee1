"""The phases of an upgrade, from opening the channels with the old binary to closing them with the new one."""

import json
import random
import shutil
import subprocess
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from client import Client
from close_phases import close_channels, start_close
from faults import Fault, end_fault, inject_faults, start_fault
from load import HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, generate_load
from network import Network
from observer import is_network_idle, record_checkpoint, record_exports, wait_for_info
from ownership_payments import start_swap
from payments import prepare_payment, start_accepted_hold
from phases import open_channels
from recovery_phases import RESTORED_NODES, run_restore_phase
from topology import ATTACK_PAIRS, HONEST_PAIRS, LONG_EXPIRY_TICKS, NODES


@dataclass(frozen=True)
class Scenario:
    stop_action: str
    # Applied under the new binary, while the holds of the old one are pending.
    faults: tuple[Fault, ...] = ()


SCENARIOS = {
    "stop": Scenario("stop"),
    "kill": Scenario("kill"),
    "disk_loss": Scenario("kill", (Fault("empty_disk", "hub2"),)),
}
FIRST_FORMAT_WITH_RESERVATIONS = 4
CLOSING_CHANNEL = ("sink", "hub3")
# Holds cross every channel, and the closing one in both directions.
HOLD_PAIRS = (("alice", "carol"), ("dave", "bob"), ("mallory", "sink"), ("sink", "mallory"))


def record_state(client: Client, name: str) -> None:
    state = {
        node: {resource: client.fetch_json(node, f"/v1/{resource}") for resource in ("getinfo", "channels", "peers")}
        for node in NODES
    }
    client.recorder.write_entry(name, state=state)


def build_history(client: Client, generator: random.Random) -> None:
    """Create settled, failed and refused forwards, and a peer limit."""
    limits_path = f"/v1/peers/{client.network.node_ids['mallory']}/limits"
    with (
        generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS),
        generate_load(client, generator.random(), 8, ["quick_jam", "timeout"], ATTACK_PAIRS),
    ):
        for max_htlc_count in (1, 100):
            client.fetch_json("hub1", limits_path, {"max_incoming_htlc_count": max_htlc_count})
            time.sleep(2)


def replace_binary(client: Client, generator: random.Random, new_binary: Path, stop_action: str) -> None:
    """Stop the nodes and the ledger. Then start the ledger and the nodes from `new_binary`, on the same files."""
    network = client.network
    record_state(client, "old_state")
    for name in (*generator.sample(NODES, len(NODES)), *network.replicas):
        start_fault(client, Fault(stop_action, name))
    for node in NODES:
        shutil.copytree(network.get_directory(node), network.directory / "old" / node)
    network.binary = new_binary
    client.recorder.write_entry("binary_replacement", wall_time_ms=time.time() * 1000)
    for name in network.replicas:
        end_fault(client, Fault(stop_action, name))
    client.fetch_ledger_status()
    for name in generator.sample(NODES, len(NODES)):
        end_fault(client, Fault(stop_action, name))
    record_state(client, "new_state")


def run_upgrade_under_load(client: Client, generator: random.Random, new_binary: Path, scenario: Scenario) -> None:
    unpaid_payments = [prepare_payment(client, "routed", *pair, {}) for pair in HONEST_PAIRS]
    settled_holds = [start_accepted_hold(client, "held", *pair) for pair in HOLD_PAIRS]
    cancelled_holds = [start_accepted_hold(client, "cancelled", *pair) for pair in HOLD_PAIRS]
    expiring_holds = [start_accepted_hold(client, "timeout", *pair) for pair in HOLD_PAIRS]
    registered_hold = start_accepted_hold(client, "held", "mallory", "sink")
    # The old binary sends both legs of the first swap, and one leg of the second.
    swaps = [start_swap(client, *pair, generator, requests_attempt_lock=False) for pair in HOLD_PAIRS[:2]]
    swaps[0].send_second_leg()
    with generate_load(client, generator.random(), HONEST_PAYMENTS_PER_SECOND, MIXED_CLASSES, HONEST_PAIRS):
        time.sleep(1)
        for node in RESTORED_NODES:
            client.network.run_command("backup", f"{node}.backup", "-c", f"{node}/node.toml")
        start_close(client, *generator.sample(CLOSING_CHANNEL, 2), force=True)
        client.wait_until(lambda: client.fetch_ledger_status()["transaction_counts"]["force_close"], "the force-close")
        registered_hold.settle_invoice()
        time.sleep(1)
        replace_binary(client, generator, new_binary, scenario.stop_action)
        for fault in scenario.faults:
            wait_for_info(client, fault.daemon, "unconfirmed_channel_count", 0)
            inject_faults(client, [fault])
        for payment in (*settled_holds, registered_hold):
            payment.settle_invoice()
        for payment in cancelled_holds:
            payment.cancel_invoice()
        swaps[1].send_second_leg()
        for swap in swaps:
            swap.reveal_preimage()
        time.sleep(3)
    client.wait_until(partial(is_network_idle, client), "an idle network after the upgrade")
    for payment in unpaid_payments:
        payment.request["expiry_tick"] = client.ledger_tick + LONG_EXPIRY_TICKS
    swap_legs = [leg for swap in swaps for leg in (swap.first, swap.second)]
    for payment in (*settled_holds, registered_hold, *unpaid_payments, *swap_legs):
        payment.expect_status("settled")
    for payment in (*cancelled_holds, *expiring_holds):
        payment.expect_status("failed")
    for payment in unpaid_payments:
        payment.start_payment()


def fetch_attempted_keys(network: Network, name: str) -> list[str]:
    keys: list[str] = []
    start_index = 0
    while start_index is not None:
        arguments = ("listpayments", "--json", "--limit", "1000", "--start-index", str(start_index))
        page = json.loads(network.run_node_command(name, *arguments))
        keys += [view["idempotency_key"] for view in page["items"] if view["attempt_count"]]
        start_index = page["next_index"]
    return keys


def record_unreserved_attempts(client: Client, node: str) -> None:
    """Ask the old binary, on the files that it left of `node` and without a ledger, which payments it has attempted."""
    network = client.network
    name = network.add_machine(node, network.directory / "old" / node).name

    def write_keys() -> bool:
        try:
            client.recorder.write_entry("unreserved_attempts", keys=fetch_attempted_keys(network, name))
        except subprocess.CalledProcessError:
            return False
        return True

    network.start_daemon(name)
    client.wait_until(write_keys, f"the payments of the old binary at {node}")
    network.kill_daemon(name)


def run_upgrade_phases(client: Client, seed: int, old_format: int, new_binary: Path, scenario: Scenario) -> None:
    generator, old_binary = random.Random(seed), client.network.binary
    open_channels(client)
    with client.recorder.record_interval("history"):
        build_history(client, generator)
    record_checkpoint(client, "history")
    old_keys = [payment["idempotency_key"] for payment in client.fetch_list("bob", "payments")]
    with client.recorder.record_interval("upgrade"):
        run_upgrade_under_load(client, generator, new_binary, scenario)
    for key in old_keys:
        client.fetch_json("bob", "/v1/payments", client.payment_requests[key])
    record_checkpoint(client, "backups")
    for node in RESTORED_NODES:
        client.network.run_command("verifybackup", f"{node}.backup", "-c", f"{node}/node.toml")
    run_restore_phase(client, generator)
    record_checkpoint(client, "restores")
    record_exports(client)
    close_channels(client)
    client.network.kill_daemons()
    if old_format < FIRST_FORMAT_WITH_RESERVATIONS:
        client.network.binary = old_binary
        for node in NODES:
            record_unreserved_attempts(client, node)
