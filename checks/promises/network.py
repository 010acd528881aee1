"""Configure, start and stop the ledger and node processes."""

import itertools
import json
import os
import socket
import subprocess
from pathlib import Path

import topology
from relay import Address, Relay
from topology import LEDGER, NODES

COMMAND_TIMEOUT_SECONDS = 30
MAX_REPLICA_COUNT = 5
# These ports are below the ephemeral range, so no outgoing connection takes one while its daemon is down.
FIRST_LEDGER_PORT = 21000
FIRST_REPLICATION_PORT = FIRST_LEDGER_PORT + MAX_REPLICA_COUNT
FIRST_RELAY_PORT = FIRST_REPLICATION_PORT + MAX_REPLICA_COUNT
FIRST_PEER_PORT = FIRST_RELAY_PORT + MAX_REPLICA_COUNT
FIRST_API_PORT = FIRST_PEER_PORT + len(NODES)
PORT_COUNT = FIRST_API_PORT + len(NODES) - FIRST_LEDGER_PORT
# Each network of one process has its own ports, because a relay listens until the process exits.
PORT_OFFSETS = itertools.count(0, PORT_COUNT)
# The kernel kills each child when the thread that started it exits, also after a SIGKILL of this process.
COMMAND_PREFIX = ("setpriv", "--pdeathsig", "KILL")


def format_settings(settings: dict[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


class Network:
    def __init__(self, binary: Path, directory: Path, replica_count: int) -> None:
        self.binary = binary  # For the next command or start.
        self.directory = directory
        self.replicas = [f"{LEDGER}{index}" for index in range(replica_count)]
        self.node_ids: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._log_offsets: dict[str, int] = {}  # The size of each log at the last start.
        self._port_offset = next(PORT_OFFSETS)
        process_id = os.getpid()
        self._host = f"127.{64 + (process_id >> 16)}.{(process_id >> 8) & 255}.{process_id & 255}"
        for port in range(FIRST_LEDGER_PORT, FIRST_LEDGER_PORT + PORT_COUNT):
            socket.create_server(self._get_address(port)).close()  # Raises if another process owns the port.
        self.relays = [
            Relay(self._get_address(FIRST_RELAY_PORT + index), self._get_address(FIRST_LEDGER_PORT + index))
            for index in range(replica_count)
        ]

    def _get_address(self, port: int) -> Address:
        return self._host, port + self._port_offset

    def _format_address(self, port: int) -> str:
        return ":".join(map(str, self._get_address(port)))

    def get_replica_addresses(self, first_port: int = FIRST_LEDGER_PORT) -> list[str]:
        return [self._format_address(first_port + index) for index in range(len(self.replicas))]

    def get_api_address(self, node: str) -> Address:
        return self._get_address(FIRST_API_PORT + NODES.index(node))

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

    def write_configuration(self, policy: str, dispute_window_ticks: int) -> None:
        self.directory.mkdir()
        (self.directory / "ledger.toml").touch()  # For queries, which need only the default `key_file`.
        accounts_text = ""
        network_id = self.run_command("ledger", "id").strip()
        for index, node in enumerate(NODES):
            output = self.run_command("init", node, "--alias", node, "--network-id", network_id, "--json")
            node_id = self.node_ids[node] = json.loads(output)["node_id"]
            accounts_text += f'[[accounts]]\nnode_id = "{node_id}"\nbalance_msat = {topology.GENESIS_BALANCE_MSAT}\n'
            settings = {
                "alias": node,
                "listen_address": self._format_address(FIRST_PEER_PORT + index),
                "ledger.network_id": network_id,
                "ledger.addresses": self.get_replica_addresses(FIRST_RELAY_PORT),
                "api.listen_address": self._format_address(FIRST_API_PORT + index),
                "switch.default_policy.base_fee_msat": topology.BASE_FEE_MSAT.get(node, 1000),
                "switch.default_policy.fee_rate_ppm": topology.FEE_RATE_PPM,
                "switch.default_policy.cltv_expiry_delta": topology.EXPIRY_DELTA_TICKS,
                "switch.default_policy.max_in_flight_msat": topology.MAX_IN_FLIGHT_MSAT,
                "switch.admission.policy": "upfront-only" if node in ("mallory", "sink") else policy,
                "testing.enable_fault_injection": True,
            }
            (self.directory / node / "node.toml").write_text(format_settings(settings))
        for index, replica in enumerate(self.replicas):
            settings = {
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
        """Start the replica or the node `name`. Call this only from the main thread."""
        arguments = ["node", "-c", f"{name}/node.toml"] if name in NODES else ["ledger", "-c", f"{name}.toml"]
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self._log_offsets[name] = log_file.tell()
            self.processes[name] = subprocess.Popen(
                [*COMMAND_PREFIX, self.binary, *arguments], cwd=self.directory, stdout=log_file, stderr=log_file
            )

    def have_replicas_joined(self) -> bool:
        logs = ((self.directory / f"{name}.log").read_bytes()[self._log_offsets[name] :] for name in self.replicas)
        return all(b"joined the cluster" in log for log in logs)

    def stop_daemon(self, name: str) -> None:
        """Stop a node with `sablewire stop`, or a replica with SIGTERM, and require the exit status 0."""
        if name in NODES:
            self.run_command("stop", "-c", f"{name}/node.toml")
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
