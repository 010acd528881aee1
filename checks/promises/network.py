"""Configure, start and stop the ledger and node processes."""

import itertools
import json
import os
import shutil
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

import topology
from hostile_relay import HostileRelay
from links import Address, LinkTable
from relay import Relay
from topology import HOST_DAEMON, LEDGER, NODES, NODES_BY_HOST_DAEMON, STANDBY_HOST_DAEMON
from trunk_relay import TrunkConditions, TrunkRelay

COMMAND_TIMEOUT_SECONDS = 30
MAX_REPLICA_COUNT = 5
MAX_MACHINE_COUNT = 2 * len(NODES)
# These ports are below the ephemeral range, so no outgoing connection takes one while its daemon is down.
FIRST_LEDGER_PORT = 21000
FIRST_REPLICATION_PORT = FIRST_LEDGER_PORT + MAX_REPLICA_COUNT
FIRST_RELAY_PORT = FIRST_REPLICATION_PORT + MAX_REPLICA_COUNT
FIRST_PEER_PORT = FIRST_RELAY_PORT + MAX_REPLICA_COUNT
FIRST_PEER_RELAY_PORT = FIRST_PEER_PORT + MAX_MACHINE_COUNT
FIRST_API_PORT = FIRST_PEER_RELAY_PORT + MAX_MACHINE_COUNT
TRUNK_DAEMONS = (*NODES_BY_HOST_DAEMON, STANDBY_HOST_DAEMON)
FIRST_TRUNK_PORT = FIRST_API_PORT + MAX_MACHINE_COUNT
FIRST_TRUNK_RELAY_PORT = FIRST_TRUNK_PORT + len(TRUNK_DAEMONS)
# Of the `sablewire relay`, and of the TCP relay that cuts the nodes' links to it.
LEDGER_RELAY_PORT = FIRST_TRUNK_RELAY_PORT + len(TRUNK_DAEMONS)
LEDGER_RELAY_LINK_PORT = LEDGER_RELAY_PORT + 1
PORT_COUNT = LEDGER_RELAY_LINK_PORT + 1 - FIRST_LEDGER_PORT
# Each network of one process has its own ports, because a relay listens until the process exits.
PORT_OFFSETS = itertools.count(0, PORT_COUNT)
# The kernel kills each child when the thread that started it exits, also after a SIGKILL of this process.
COMMAND_PREFIX = ("setpriv", "--pdeathsig", "KILL")


def format_settings(settings: dict[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


@dataclass(frozen=True)
class Machine:
    """A directory of `node`, with its own ports. A copy or a standby also has its own witness directory."""

    node: str
    index: int
    directory: Path

    @property
    def name(self) -> str:
        return f"{self.node}.{self.index}"

    @property
    def is_copy(self) -> bool:
        return self.index >= len(NODES)


class Network:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        replica_count: int,
        has_peer_relays: bool,
        has_host_daemon: bool,
        has_trunks: bool,
        has_ledger_relay: bool,
    ) -> None:
        self.binary = binary  # For the next command or start.
        self.directory = directory
        self.replicas = [f"{LEDGER}{index}" for index in range(replica_count)]
        self._nodes_by_host_daemon: dict[str, tuple[str, ...]] = {}
        if has_host_daemon:
            self._nodes_by_host_daemon = NODES_BY_HOST_DAEMON if has_trunks else {HOST_DAEMON: NODES}
        self.host_daemons = list(self._nodes_by_host_daemon)
        self.has_trunks = has_trunks
        self.trunk_conditions = TrunkConditions()
        self.has_ledger_relay = has_ledger_relay
        self.node_ids: dict[str, str] = {}
        # By machine name, and by alias for the machine to which clients send a node's requests.
        self.machines: dict[str, Machine] = {}
        self.second_machines: dict[str, Machine] = {}  # By alias, while a node has two processes.
        self.members: dict[str, tuple[Machine, Machine]] = {}  # By alias: the original, and the first standby.
        self.retired_machines: set[str] = set()  # They never start again.
        self.links = LinkTable()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}  # A second process has the name of its machine.
        self._has_peer_relays = has_peer_relays
        self._machine_indexes = iter(range(MAX_MACHINE_COUNT))
        self._node_settings: dict[str, dict[str, object]] = {}
        self._log_offsets: dict[str, int] = {}  # The size of each log at the last start.
        self._port_offset = next(PORT_OFFSETS)
        process_id = os.getpid()
        self._host = f"127.{64 + (process_id >> 16)}.{(process_id >> 8) & 255}.{process_id & 255}"
        for port in range(FIRST_LEDGER_PORT, FIRST_LEDGER_PORT + PORT_COUNT):
            socket.create_server(self._get_address(port)).close()  # Raises if another process owns the port.
        self.relays = [
            self._start_relay(FIRST_RELAY_PORT + index, FIRST_LEDGER_PORT + index, LEDGER)
            for index in range(replica_count)
        ]
        if has_ledger_relay:
            addresses = self._get_address(LEDGER_RELAY_LINK_PORT), self._get_address(LEDGER_RELAY_PORT)
            self.hostile_relay = HostileRelay(*addresses, LEDGER, self.links)  # It is honest until it is started.
            self.relays.append(self.hostile_relay)
        for index in range(len(TRUNK_DAEMONS) if has_trunks else 0):
            relay_address = self._get_address(FIRST_TRUNK_RELAY_PORT + index)
            TrunkRelay(relay_address, self._get_address(FIRST_TRUNK_PORT + index), self.trunk_conditions)

    def _start_relay(self, listen_port: int, target_port: int, target_name: str) -> Relay:
        return Relay(self._get_address(listen_port), self._get_address(target_port), target_name, self.links)

    def _get_address(self, port: int) -> Address:
        return self._host, port + self._port_offset

    def _format_address(self, port: int) -> str:
        return ":".join(map(str, self._get_address(port)))

    def get_replica_addresses(self, first_port: int = FIRST_LEDGER_PORT) -> list[str]:
        return [self._format_address(first_port + index) for index in range(len(self.replicas))]

    def get_api_address(self, name: str) -> Address:
        return self._get_address(FIRST_API_PORT + self.machines[name].index)

    def get_directory(self, name: str) -> Path:
        """Return the directory that contains `data`, for a replica, a node or a machine."""
        return self.machines[name].directory if name in self.machines else self.directory / name

    def run_node_command(self, node: str, *arguments: str) -> str:
        return self.run_command(*arguments, "-c", str(self.get_directory(node) / "node.toml"))

    def add_machine(self, node: str, directory: Path) -> Machine:
        machine = Machine(node, next(self._machine_indexes), directory)
        self.machines[machine.name] = machine
        peer_port, relay_port = FIRST_PEER_PORT + machine.index, FIRST_PEER_RELAY_PORT + machine.index
        settings = {
            **self._node_settings[node],
            "listen_address": self._format_address(peer_port),
            "api.listen_address": self._format_address(FIRST_API_PORT + machine.index),
        }
        for daemon in (daemon for daemon, nodes in self._nodes_by_host_daemon.items() if node in nodes):
            settings["host_directory"] = str(self.directory / (STANDBY_HOST_DAEMON if machine.is_copy else daemon))
        if self.has_ledger_relay:
            settings["ledger.relay_addresses"] = [self._format_address(LEDGER_RELAY_LINK_PORT)]
        if self._has_peer_relays:
            self._start_relay(relay_port, peer_port, machine.name)
            settings["announced_address"] = self._format_address(relay_port)
        (directory / "node.toml").write_text(format_settings(settings))
        return machine

    def copy_machine(self, node: str) -> Machine:
        """Copy the directory of `node`, which must not be writing."""
        directory = self.directory / f"{node}-copy-{len(set(self.machines.values()))}"
        shutil.copytree(self.get_directory(node), directory, ignore=shutil.ignore_patterns("witness"))
        return self.add_machine(node, directory)

    def add_standby(self, node: str) -> Machine:
        """Create a directory with only the seed of `node`. Both processes then have the names of their machines."""
        original, directory = self.machines[node], self.directory / f"{node}-standby"
        directory.mkdir(mode=0o700)
        shutil.copy(original.directory / "seed", directory)
        standby = self.add_machine(node, directory)
        self.members[node] = original, standby
        self.processes[original.name] = self.processes.pop(node)
        return standby

    def swap_machines(self, node: str) -> None:
        """Direct the clients of `node` to its second process, and make the first one the second."""
        first, second = self.machines[node], self.second_machines[node]
        self.machines[node], self.second_machines[node] = second, first
        self.processes[first.name], self.processes[node] = self.processes[node], self.processes.pop(second.name)

    def run_command(self, *arguments: str, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> str:
        """Run the binary in `self.directory` and return its stdout."""
        return subprocess.run(
            [*COMMAND_PREFIX, self.binary, *arguments],
            cwd=self.directory,
            capture_output=True,
            text=True,
            check=True,
            timeout=timeout_seconds,
        ).stdout

    def write_configuration(self, policy: str, dispute_window_ticks: int, node_settings: dict[str, object]) -> None:
        self.directory.mkdir()
        (self.directory / "ledger.toml").touch()  # For queries, which need only the default `key_file`.
        accounts_text = ""
        network_id = self.run_command("ledger", "id").strip()
        for node in NODES:
            output = self.run_command("init", node, "--alias", node, "--network-id", network_id, "--json")
            node_id = self.node_ids[node] = json.loads(output)["node_id"]
            accounts_text += f'[[accounts]]\nnode_id = "{node_id}"\nbalance_msat = {topology.GENESIS_BALANCE_MSAT}\n'
            self._node_settings[node] = {
                "alias": node,
                "ledger.network_id": network_id,
                "ledger.addresses": self.get_replica_addresses(FIRST_RELAY_PORT),
                "switch.default_policy.base_fee_msat": topology.BASE_FEE_MSAT.get(node, 1000),
                "switch.default_policy.fee_rate_ppm": topology.FEE_RATE_PPM,
                "switch.default_policy.cltv_expiry_delta": topology.EXPIRY_DELTA_TICKS,
                "switch.default_policy.max_in_flight_msat": topology.MAX_IN_FLIGHT_MSAT,
                "switch.admission.policy": "upfront-only" if node in ("mallory", "sink") else policy,
                "testing.enable_fault_injection": True,
                **node_settings,
            }
            self.machines[node] = self.add_machine(node, self.directory / node)
        for index, replica in enumerate(self.replicas):
            settings: dict[str, object] = {
                "listen_address": self.get_replica_addresses()[index],
                "data_directory": f"{replica}/data",
                "parameters.tick_ms": topology.TICK_MS,
                "parameters.dispute_window_ticks": dispute_window_ticks,
            }
            if len(self.replicas) > 1:
                addresses = self.get_replica_addresses(FIRST_REPLICATION_PORT)
                settings["replication.listen_address"] = addresses[index]
                settings["replication.replica_addresses"] = addresses
                settings["replication.replica_index"] = index
            (self.directory / f"{replica}.toml").write_text(format_settings(settings) + accounts_text)

    def start_daemon(self, name: str) -> None:
        """Start the replica, host daemon, node or machine `name`. Call this only from the main thread."""
        machine, directory, environment = self.machines.get(name), self.get_directory(name), dict(os.environ)
        arguments = ["node", "-c", f"{directory}/node.toml"] if machine else ["ledger", "-c", f"{name}.toml"]
        if name in self.host_daemons:
            arguments = ["host", str(directory)]
            if self.has_trunks:
                index = TRUNK_DAEMONS.index(name)
                arguments += ["--trunk-listen-address", self._format_address(FIRST_TRUNK_PORT + index)]
                arguments += ["--trunk-public-address", self._format_address(FIRST_TRUNK_RELAY_PORT + index)]
        if machine and machine.is_copy:
            arguments += ["--standby"] if machine.node in self.members else []
            environment["SABLEWIRE_WITNESS_DIRECTORY"] = str(directory / "witness")
        with (self.directory / f"{directory.name}.log").open("ab") as log_file:
            self._log_offsets[name] = log_file.tell()
            self.processes[name] = subprocess.Popen(
                [*COMMAND_PREFIX, self.binary, *arguments],
                cwd=self.directory,
                env=environment,
                stdout=log_file,
                stderr=log_file,
            )
        if machine:
            self.links.processes[machine.name] = self.processes[name]

    def build_ledger_relay_command(self) -> list[str | Path]:
        network_id = self.run_command("ledger", "id").strip()
        arguments = ["--listen-address", self._format_address(LEDGER_RELAY_PORT), "--network-id", network_id]
        arguments += [f"--ledger-address={address}" for address in self.get_replica_addresses()]
        return [*COMMAND_PREFIX, self.binary, "relay", *arguments]

    def have_replicas_joined(self) -> bool:
        logs = ((self.directory / f"{name}.log").read_bytes()[self._log_offsets[name] :] for name in self.replicas)
        return all(b"joined the cluster" in log for log in logs)

    def stop_daemon(self, name: str) -> None:
        """Stop a node with `sablewire stop`, or a replica with SIGTERM, and require the exit status 0."""
        if name in NODES:
            self.run_node_command(name, "stop")
        else:
            self.processes[name].terminate()
        if exit_status := self.processes[name].wait(COMMAND_TIMEOUT_SECONDS):
            raise RuntimeError(f"{name} exited with status {exit_status} after a clean stop")
        del self.processes[name]

    def kill_daemon(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def kill_daemons(self) -> None:
        for name in list(self.processes):
            self.kill_daemon(name)

    def require_running_daemons(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"{name} exited with status {process.returncode} without a scheduled fault")
