"""Schedule and inject process, network and disk faults."""

import random
import shutil
import signal
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace

from client import Client
from topology import HOST_DAEMON, HUBS, LEDGER, NODES, NODES_BY_HOST_DAEMON, TRUNKS
from trunk_relay import DAMAGE_ACTIONS, DELAY_ACTIONS

PROCESS_ACTIONS = ("kill", "pause", "isolate")
DISK_ACTIONS = ("stale_disk", "empty_disk")
# A forwarder and a receiver. They share no channel, so one end of every channel keeps its history.
DISK_FAULT_NODES = ("hub2", "dave")


@dataclass(frozen=True)
class Fault:
    action: str
    daemon: str
    start_seconds: float = 0
    end_seconds: float = 0


def plan_outage_across_expiry() -> list[Fault]:
    """Pause hub3 past the incoming expiry of its `timeout` HTLCs, and let its peers reach it before the ledger does."""
    return [Fault("pause", "hub3", 1.0, 5.0), Fault("isolate", LEDGER, 4.9, 5.5)]


def plan_process_faults(generator: random.Random, duration_seconds: float) -> list[Fault]:
    """Plan overlapping sequences for forwarders, endpoints and the ledger. Each contains every process action."""
    faults = []
    for daemons, outages_seconds, max_gap_seconds in (
        (HUBS, (0.05, 3.0, 0.3, 0.05, 1.0), 1.8),
        (("alice", "bob", "carol", "dave"), (0.3, 0.05, 1.0, 2.5), 1.8),
        ((LEDGER,), (0.6, 1.2), 4.0),
    ):
        actions = [*generator.sample(PROCESS_ACTIONS, len(PROCESS_ACTIONS)), "kill", "kill"]
        index = 0
        start_seconds = generator.uniform(0.5, max_gap_seconds)
        while index < len(PROCESS_ACTIONS) or start_seconds < duration_seconds:
            end_seconds = start_seconds + outages_seconds[index % len(outages_seconds)]
            faults.append(Fault(actions[index % len(actions)], generator.choice(daemons), start_seconds, end_seconds))
            start_seconds = end_seconds + generator.uniform(0.5, max_gap_seconds)
            index += 1
    return faults


def plan_host_faults(generator: random.Random) -> list[list[Fault]]:
    """Plan groups of overlapping faults: the host daemon alone, with one node, and with all of its nodes."""
    groups = [[Fault(action, HOST_DAEMON, 0, seconds)] for action in ("kill", "pause") for seconds in (0.05, 0.5, 3.0)]
    for action in ("kill", "pause"):
        for node in (generator.choice(HUBS), generator.choice(("alice", "carol"))):
            groups.append([Fault(action, HOST_DAEMON, 0, 0.5), Fault("kill", node, 0.3, 0.6)])
    groups.append([Fault("pause", generator.choice(HUBS), 0, 1.5), Fault("kill", HOST_DAEMON, 0.3, 0.6)])
    groups.append([Fault("kill", HOST_DAEMON, 0, 0.2), *(Fault("kill", node, 0, 0.3) for node in NODES)])
    generator.shuffle(groups)
    return groups


def plan_trunk_faults(generator: random.Random) -> list[list[Fault]]:
    """Plan groups of overlapping faults. A trunk is silent after 1 s and ends after 5 s, so outages lie around both."""
    groups = [[Fault(action, TRUNKS, 0, 0.3)] for action in DAMAGE_ACTIONS]
    groups += [[Fault(action, TRUNKS, 0, seconds)] for action in DELAY_ACTIONS for seconds in (1.5, 6.0)]
    for daemon, nodes in NODES_BY_HOST_DAEMON.items():
        hub = next(node for node in nodes if node in HUBS)
        groups.append([Fault("pause", daemon, 0, generator.choice((1.5, 6.0)))])
        groups.append([Fault("stall", TRUNKS, 0, 1.5), Fault("kill", generator.choice((daemon, hub)), 0.5, 0.7)])
        groups.append([Fault("pause", hub, 0, 1.5), Fault("reset", TRUNKS, 0.5, 0.8)])
        groups.append([Fault("kill", daemon, 0, 0.2), *(Fault("kill", node, 0, 0.3) for node in nodes)])
    generator.shuffle(groups)
    return groups


def plan_disk_faults(generator: random.Random, duration_seconds: float) -> list[Fault]:
    """Plan one fault every 2 s, and each combination of action and node at least once."""
    combinations = [(action, node) for action in DISK_ACTIONS for node in DISK_FAULT_NODES]
    generator.shuffle(combinations)
    faults = []
    for index in range(max(len(combinations), int(duration_seconds / 2))):
        action, node = combinations[index % len(combinations)]
        faults.append(Fault(action, node, 2 * index + 1, 2 * index + 1 + generator.uniform(0.05, 0.5)))
    return faults


def copy_disks(client: Client, daemons: Sequence[str]) -> None:
    """Kill each of `daemons`, copy its data directory for `stale_disk`, and restart it."""
    network = client.network
    for daemon in daemons:
        fault = Fault("kill", daemon)
        start_fault(client, fault)
        shutil.copytree(network.get_directory(daemon) / "data", network.get_directory(daemon) / "stale-data")
        end_fault(client, fault)


def set_isolation(client: Client, daemon: str, is_isolated: bool) -> None:
    if daemon != LEDGER:
        client.fetch_json(daemon, "/v1/faults/isolation", {"is_isolated": is_isolated})
        return
    for relay in client.network.relays:
        if is_isolated:
            relay.is_forwarding.clear()
        else:
            relay.is_forwarding.set()


def find_leader(client: Client) -> str:
    return client.network.replicas[int(client.fetch_ledger_status()["leader_index"])]


def start_fault(client: Client, fault: Fault) -> None:
    network = client.network
    network.require_running_daemons()
    client.recorder.write_entry("fault", action=fault.action, daemon=fault.daemon)
    if fault.daemon == TRUNKS:
        network.trunk_conditions.action = fault.action
    elif fault.action == "pause":
        network.processes[fault.daemon].send_signal(signal.SIGSTOP)
    elif fault.action == "isolate":
        set_isolation(client, fault.daemon, True)
    elif fault.action == "stop":
        network.stop_daemon(fault.daemon)
    else:
        network.kill_daemon(fault.daemon)
        data_directory = network.get_directory(fault.daemon) / "data"
        if fault.action != "kill":
            shutil.rmtree(data_directory)
            if machine := network.machines.get(fault.daemon):
                client.fulfilled_hashes.pop(machine.name, None)
        if fault.action == "stale_disk":
            shutil.copytree(data_directory.with_name("stale-data"), data_directory)
        if fault.action == "restored_disk":
            network.run_node_command(fault.daemon, "restore", f"{fault.daemon}.backup")


def end_fault(client: Client, fault: Fault) -> None:
    if fault.daemon == TRUNKS:
        client.network.trunk_conditions.action = None
    elif fault.action == "pause":
        client.network.processes[fault.daemon].send_signal(signal.SIGCONT)
    elif fault.action == "isolate":
        set_isolation(client, fault.daemon, False)
    else:
        client.network.start_daemon(fault.daemon)
    client.recorder.write_entry("fault_end", action=fault.action, daemon=fault.daemon)


def inject_faults(client: Client, faults: list[Fault]) -> None:
    """Apply `faults` on schedule. An isolation of the ledger affects all replicas, and its other faults the leader."""
    steps = [(fault.start_seconds, start_fault, fault) for fault in faults]
    steps += [(fault.end_seconds, end_fault, fault) for fault in faults]
    previous_seconds = 0.0
    leader_faults: dict[Fault, Fault] = {}
    for step_seconds, apply_step, fault in sorted(steps, key=lambda step: step[0]):
        time.sleep(step_seconds - previous_seconds)
        if fault.daemon == LEDGER and fault.action != "isolate" and fault not in leader_faults:
            leader_faults[fault] = replace(fault, daemon=find_leader(client))
        apply_step(client, leader_faults.get(fault, fault))
        previous_seconds = step_seconds
