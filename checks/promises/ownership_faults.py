"""Cut single links, and run a second process of a node."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from client import Client
from faults import Fault, end_fault, start_fault
from network import Machine
from observer import follow_events

EXIT_TIMEOUT_SECONDS = 20


@contextmanager
def cut_link(client: Client, first: str, second: str, mode: str) -> Iterator[None]:
    """Cut the link between two of the nodes, the machines and the ledger until the block exits."""
    network = client.network
    ends = frozenset(network.machines[name].name if name in network.machines else name for name in (first, second))
    start_time = client.recorder.get_time()
    network.links.cut_modes[ends] = mode
    try:
        yield
    finally:
        del network.links.cut_modes[ends]
        client.recorder.write_entry("cut", ends=sorted(ends), mode=mode, start_time=start_time)


def copy_running_node(client: Client, node: str) -> Machine:
    fault = Fault("pause", node)
    start_fault(client, fault)
    os.waitid(os.P_PID, client.network.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    machine = client.network.copy_machine(node)
    end_fault(client, fault)
    return machine


def sample_machines(client: Client, machines: tuple[Machine, Machine], is_finished: threading.Event) -> None:
    while not is_finished.wait(0.25):
        for machine in machines:
            for resource in ("getinfo", "channels"):
                client.send_request(machine.name, f"/v1/{resource}")


def record_lists(client: Client, node: str) -> None:
    """Record every payment and invoice of both processes of `node`, as far as they answer."""
    for machine in (client.network.machines[node], client.network.second_machines[node]):
        for resource in ("payments", "invoices"):
            start_index: int | None = 0
            while start_index is not None:
                response = client.send_request(machine.name, f"/v1/{resource}?limit=1000&start_index={start_index}")
                start_index = response.body["next_index"] if response.status == 200 else None


def end_second_process(client: Client, copy: Machine, start_time: float) -> None:
    """Record which of the node's two processes exits, and continue with the other."""
    network, node = client.network, copy.node
    owner, superseded = network.machines[node], network.second_machines[node]
    processes = [network.processes[name] for name in (node, superseded.name)]
    client.poll_condition(lambda: any(process.poll() is not None for process in processes), EXIT_TIMEOUT_SECONDS)
    client.recorder.write_entry(
        "second_process",
        start_time=start_time,
        node=node,
        is_takeover=owner == copy,
        owner=owner.name,
        superseded=superseded.name,
        owner_exit_status=processes[0].poll(),
        superseded_exit_status=processes[1].poll(),
    )
    if processes[0].returncode is not None:
        network.swap_machines(node)
    retired_name = network.second_machines.pop(node).name
    network.retired_machines.add(retired_name)
    network.kill_daemon(retired_name)


@contextmanager
def run_second_process(client: Client, copy: Machine) -> Iterator[None]:
    """Start `copy` and observe both processes. After the block, the one that is then the second must exit."""
    network, is_finished, start_time = client.network, threading.Event(), client.recorder.get_time()
    network.start_daemon(copy.name)
    network.second_machines[copy.node] = copy
    sampler = threading.Thread(target=sample_machines, args=(client, (network.machines[copy.node], copy), is_finished))
    for thread in (sampler, threading.Thread(target=follow_events, args=(client, copy.name))):
        client.samplers.append(thread)
        thread.start()
    try:
        yield
        end_second_process(client, copy, start_time)
    finally:
        is_finished.set()
