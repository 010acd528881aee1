"""Configure, start and stop the ledger and node processes."""

import json
import os
import socket
import subprocess
from pathlib import Path

import topology
from relay import Address, Relay
from topology import LEDGER, NODES

# These ports are below the ephemeral range, so no outgoing connection takes one while its daemon is down.
LEDGER_PORT = 21000
RELAY_PORT = 21001
FIRST_PEER_PORT = 21002
FIRST_API_PORT = FIRST_PEER_PORT + len(NODES)


class Network:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.directory = directory
        self.node_ids: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # The kernel kills each child when the thread that started it exits, also after a SIGKILL of this process.
        self._command = ["setpriv", "--pdeathsig", "KILL", str(binary)]
        process_id = os.getpid()
        self._host = f"127.{64 + (process_id >> 16)}.{(process_id >> 8) & 255}.{process_id & 255}"
        for port in range(LEDGER_PORT, FIRST_API_PORT + len(NODES)):
            socket.create_server((self._host, port)).close()  # Raises if another process owns the port.
        self.relay = Relay((self._host, RELAY_PORT), (self._host, LEDGER_PORT))

    def get_api_address(self, node: str) -> Address:
        return self._host, FIRST_API_PORT + NODES.index(node)

    def run_command(self, *arguments: str, timeout_seconds: float = 30) -> str:
        """Run the binary in the directory of `ledger.toml` and return its stdout."""
        return subprocess.run(
            [*self._command, *arguments],
            cwd=self.directory,
            capture_output=True,
            text=True,
            check=True,
            timeout=timeout_seconds,
        ).stdout

    def write_configuration(self, policy: str) -> None:
        self.directory.mkdir()
        ledger_file = self.directory / "ledger.toml"
        ledger_text = f'listen_address = "{self._host}:{LEDGER_PORT}"\nparameters.tick_ms = {topology.TICK_MS}\n'
        ledger_file.write_text(ledger_text)
        network_id = self.run_command("ledger", "id").strip()
        for index, node in enumerate(NODES):
            output = self.run_command("init", node, "--alias", node, "--network-id", network_id, "--json")
            node_id = self.node_ids[node] = json.loads(output)["node_id"]
            ledger_text += f'[[accounts]]\nnode_id = "{node_id}"\nbalance_msat = {topology.GENESIS_BALANCE_MSAT}\n'
            settings = {
                "alias": node,
                "listen_address": f"{self._host}:{FIRST_PEER_PORT + index}",
                "ledger.network_id": network_id,
                "ledger.addresses": [f"{self._host}:{RELAY_PORT}"],
                "api.listen_address": f"{self._host}:{FIRST_API_PORT + index}",
                "switch.default_policy.base_fee_msat": topology.BASE_FEE_MSAT.get(node, 1000),
                "switch.default_policy.fee_rate_ppm": topology.FEE_RATE_PPM,
                "switch.default_policy.cltv_expiry_delta": topology.EXPIRY_DELTA_TICKS,
                "switch.default_policy.max_in_flight_msat": topology.MAX_IN_FLIGHT_MSAT,
                "switch.admission.policy": "upfront-only" if node in ("mallory", "sink") else policy,
                "testing.enable_fault_injection": True,
            }
            node_text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            (self.directory / node / "node.toml").write_text(node_text)
        ledger_file.write_text(ledger_text)

    def start_daemon(self, name: str) -> None:
        """Start the ledger or the node `name`. Call this only from the main thread."""
        arguments = ["ledger"] if name == LEDGER else ["node", "--config", f"{name}/node.toml"]
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [*self._command, *arguments], cwd=self.directory, stdout=log_file, stderr=log_file
            )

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
