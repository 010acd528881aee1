"""Starts a ledger and nodes as separate processes in a temporary directory, and calls their interfaces."""

import argparse
import http.client
import json
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

EXIT_CORRECT, EXIT_BUG, EXIT_SETUP_FAILED = 0, 1, 2
ADDRESS_SPACE_LIMIT_BYTES = 2 << 30


def wait_until(predicate, timeout_s=60, interval_s=0.1):
    """Return the first truthy result of `predicate`, or raise TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate {predicate.__code__} is false after timeout_s={timeout_s}")
        time.sleep(interval_s)
    return result


def limit_address_space():
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_LIMIT_BYTES, ADDRESS_SPACE_LIMIT_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


class Network:
    """A context manager. `node_settings` is TOML text that is appended to each node.toml."""

    def __init__(self, names, tick_ms=200, balance_msat=10**12, node_settings="", balances_msat=None):
        self.binary = os.path.abspath(os.environ["SABLEWIRE_BINARY"])
        self.directory = Path(tempfile.mkdtemp(prefix="sablewire-check-"))
        self.host = "127." + ".".join(str(random.SystemRandom().randint(2, 254)) for _ in range(3))
        self.environment = os.environ | {"SABLEWIRE_WITNESS_DIRECTORY": str(self.directory / "witness")}
        self.names, self.tick_ms, self.node_settings = list(names), tick_ms, node_settings
        self.balances_msat = dict.fromkeys(self.names, balance_msat) | (balances_msat or {})
        self.processes, self.ports, self.node_ids = {}, {}, {}

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_SETUP_FAILED))
        try:
            self.write_configurations()
            for name in ["ledger", *self.names]:
                self.start_process(name)
            for name in self.names:
                self.wait_until_synced(name)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in self.processes:
            self.kill_process(name)
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"the logs are in {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def get_port(self, name, role):
        while (name, role) not in self.ports:
            with socket.create_server((self.host, 0)) as listener:
                if (port := listener.getsockname()[1]) not in self.ports.values():
                    self.ports[name, role] = port
        return self.ports[name, role]

    def get_address(self, name, role):
        return f"{self.host}:{self.get_port(name, role)}"

    def run_command(self, name, *arguments, timeout_s=60, check=False, **options):
        """Run the binary in the directory of the process `name`."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
        return subprocess.run(
            [self.binary, *map(str, arguments)],
            check=check,
            cwd=self.directory / name,
            text=True,
            timeout=timeout_s,
            env=self.environment,
            **options,
        )

    def write_configurations(self):
        (self.directory / "ledger").mkdir()
        ledger_file = self.directory / "ledger/ledger.toml"
        text = f'listen_address = "{self.get_address("ledger", "listen")}"\n[parameters]\ntick_ms = {self.tick_ms}\n'
        ledger_file.write_text(text)
        network_id = self.run_command("ledger", "ledger", "id", check=True).stdout.strip()
        for name in self.names:
            result = self.run_command(
                ".",
                "init",
                name,
                "--json",
                f"--alias={name}",
                f"--network-id={network_id}",
                f"--listen-address={self.get_address(name, 'listen')}",
                f"--api-address={self.get_address(name, 'api')}",
                f"--ledger-address={self.get_address('ledger', 'listen')}",
                check=True,
            )
            self.node_ids[name] = json.loads(result.stdout)["node_id"]
            with (self.directory / name / "node.toml").open("a") as file:
                file.write("\n" + self.node_settings)
            if self.balances_msat[name]:
                text += f'[[accounts]]\nnode_id = "{self.node_ids[name]}"\nbalance_msat = {self.balances_msat[name]}\n'
        ledger_file.write_text(text)

    def start_process(self, name):
        """`name` is that of a node, "ledger", or "host" for a host daemon in the directory of that name."""
        arguments = {"ledger": ["ledger"], "host": ["host", ".", "--threads=1"]}.get(
            name, ["node", "--config=node.toml"]
        )
        (self.directory / name).mkdir(exist_ok=True)
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.binary, *arguments],
                cwd=self.directory / name,
                stdout=log,
                stderr=log,
                env=self.environment,
                preexec_fn=limit_address_space,  # noqa: PLW1509
            )

    def restart_node(self, name, edit_configuration=lambda text: text):
        self.processes[name].terminate()
        self.processes[name].wait()
        path = self.directory / name / "node.toml"
        path.write_text(edit_configuration(path.read_text()))
        self.start_process(name)
        self.wait_until_synced(name)

    def get_ledger_balance(self, node_id):
        arguments = ["ledger", "account", node_id, "--json", f"--address={self.get_address('ledger', 'listen')}"]
        return json.loads(self.run_command("ledger", *arguments, check=True).stdout)["balance_msat"]

    def kill_process(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def set_paused(self, name, is_paused):
        self.processes[name].send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
        if is_paused:
            os.waitid(os.P_PID, self.processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def read_token(self, name, scope="admin"):
        return (self.directory / name / f"data/{scope}.token").read_text().strip()

    def connect_socket(self, name, timeout_s=30):
        return socket.create_connection((self.host, self.get_port(name, "api")), timeout=timeout_s)

    def send_request(self, name, path, body=None, scope="admin", timeout_s=30):
        """GET `path`, or POST `body`. Return the status and the decoded body. The status is 0 without a response."""
        connection = http.client.HTTPConnection(self.get_address(name, "api"), timeout=timeout_s)
        try:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            headers = {"Authorization": f"Bearer {self.read_token(name, scope)}"}
            connection.request("GET" if body is None else "POST", path, payload, headers)
            response = connection.getresponse()
            content = response.read()
            is_json = response.getheader("content-type") == "application/json"
            return response.status, json.loads(content) if is_json else content.decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def call_api(self, name, path, body=None, **options):
        """Like `send_request`, and raise RuntimeError unless the status is 200."""
        status, response = self.send_request(name, path, body, **options)
        if status != 200:
            raise RuntimeError(f"{path} on node {name} returned status {status}: {response}")
        return response

    def get_info(self, name):
        """Return {} if the node does not answer."""
        status, response = self.send_request(name, "/v1/getinfo", timeout_s=5)
        return response if status == 200 else {}

    def list_items(self, name, path, query=""):
        items, start_index = [], 0
        while start_index is not None:
            page = self.call_api(name, f"{path}?limit=1000&start_index={start_index}{query}")
            items, start_index = items + page["items"], page["next_index"]
        return items

    def wait_until_synced(self, name):
        wait_until(lambda: self.get_info(name).get("is_synced"))

    def wait_until_active(self, *names):
        for name in names:
            wait_until(
                lambda name=name: (
                    (info := self.get_info(name)) and info["active_channel_count"] == info["channel_count"] > 0
                )
            )

    def open_channel(self, name, peer, capacity_msat=10**10, push_msat=None):
        push_msat = capacity_msat // 2 if push_msat is None else push_msat
        request = {"peer": self.node_ids[peer], "capacity_msat": capacity_msat, "push_msat": push_msat}
        return self.call_api(name, "/v1/channels", request)["scid"]

    def create_invoice(self, name, amount_msat, **fields):
        return self.call_api(name, "/v1/invoices", {"amount_msat": amount_msat, **fields})

    def pay_invoice(self, name, invoice, **options):
        return self.call_api(name, "/v1/payments", {"invoice": invoice["invoice"], **options})

    def wait_for_route(self, sender, receiver):
        """Pay 1,000 msat until a payment settles."""
        wait_until(lambda: self.pay_invoice(sender, self.create_invoice(receiver, 1000))["status"] == "settled")


def run_check(detect_bug, description):
    """Exit with the status for the result of `detect_bug(is_control)`."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_args().control
    try:
        has_bug = detect_bug(is_control)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(EXIT_SETUP_FAILED)
    print("result: " + ("the bug shows" if has_bug else "the behaviour is correct"))
    sys.exit(EXIT_BUG if has_bug else EXIT_CORRECT)
