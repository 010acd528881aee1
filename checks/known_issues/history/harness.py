"""Runs ledger replicas, a host daemon, nodes and standbys as separate processes on loopback ports 27000 to 28999."""

import argparse
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.path.abspath(os.environ["SABLEWIRE_BINARY"])


def wait_until(predicate, timeout_s=40, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate {predicate.__code__} is false after timeout_s={timeout_s}")
        time.sleep(interval_s)
    return result


class Network:
    def __init__(
        self,
        names,
        binary=BINARY,
        tick_ms=200,
        replica_count=1,
        hosted_names=(),
        node_settings="",
        ledger_parameters="",
        unfunded_names=(),
    ):
        self.binary, self.names, self.tick_ms, self.hosted_names = binary, list(names), tick_ms, hosted_names
        self.node_settings, self.ledger_parameters, self.unfunded_names = (
            node_settings,
            ledger_parameters,
            unfunded_names,
        )
        self.ledger_names = [f"ledger{index}" for index in range(replica_count)]
        self.directory = Path(tempfile.mkdtemp(prefix="sablewire-history-"))
        self.host = "127." + ".".join(str(random.SystemRandom().randint(2, 254)) for _ in range(3))
        self.processes, self.ports, self.node_ids = {}, {}, {}

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self.write_configurations()
            for name in self.ledger_names:
                self.start_process(name)
            if self.hosted_names:
                self.start_process("host")
                time.sleep(2)
            for name in self.names:
                self.start_process(name)
            self.wait_until_synced(*self.names)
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

    def get_address(self, name, role):
        return f"{self.host}:{self.ports.setdefault((name, role), 27000 + len(self.ports))}"

    def get_environment(self, name):
        return os.environ | {"SABLEWIRE_WITNESS_DIRECTORY": str(self.directory / f"witness-{name}")}

    def run_command(self, name, *arguments, timeout_s=70, check=False, **options):
        return subprocess.run(
            [self.binary, *map(str, arguments)],
            cwd=self.directory / name,
            text=True,
            timeout=timeout_s,
            env=self.get_environment(name),
            capture_output=True,
            check=check,
            **options,
        )

    def show_command(self, name, *arguments, **options):
        start_time = time.monotonic()
        result = self.run_command(name, *arguments, **options)
        print(
            f"{name}$ {' '.join(map(str, arguments))[:100]} -> {result.returncode} in {time.monotonic() - start_time:.1f} s",
            " ".join((result.stdout[:500] + result.stderr[:700]).split()),
            flush=True,
        )
        return result

    def init_node(self, name, seed_name=None):
        """With `seed_name`, recover the seed of that node."""
        options = {"input": (self.directory / seed_name / "seed").read_text()} if seed_name else {}
        result = self.run_command(
            ".",
            "init",
            name,
            "--json",
            f"--alias={seed_name or name}",
            f"--network-id={self.network_id}",
            f"--listen-address={self.get_address(name, 'listen')}",
            f"--api-address={self.get_address(name, 'api')}",
            *[f"--ledger-address={self.get_address(ledger, 'listen')}" for ledger in self.ledger_names],
            *(["--recover"] if seed_name else []),
            check=True,
            **options,
        )
        self.node_ids[name] = json.loads(result.stdout)["node_id"]
        prefix = 'host_directory = "../host"\n' if name in self.hosted_names else ""
        self.edit_configuration(name, lambda text: prefix + text + "\n" + self.node_settings)

    def edit_configuration(self, name, edit):
        path = self.directory / name / "node.toml"
        path.write_text(edit(path.read_text()))

    def write_configurations(self):
        texts = {}
        for index, name in enumerate(self.ledger_names):
            (self.directory / name).mkdir()
            text = f'listen_address = "{self.get_address(name, "listen")}"\n[parameters]\ntick_ms = {self.tick_ms}\n{self.ledger_parameters}\n'
            if len(self.ledger_names) > 1:
                addresses = [self.get_address(ledger, "replication") for ledger in self.ledger_names]
                text += f'[replication]\nlisten_address = "{addresses[index]}"\nreplica_addresses = {json.dumps(addresses)}\nreplica_index = {index}\nelection_timeout_ms = 1000\n'
            texts[name] = text
            (self.directory / name / "ledger.toml").write_text(text)
        self.network_id = self.run_command("ledger0", "ledger", "id", check=True).stdout.strip()
        accounts = ""
        for name in self.names:
            self.init_node(name)
            if name not in self.unfunded_names:
                accounts += f'[[accounts]]\nnode_id = "{self.node_ids[name]}"\nbalance_msat = {10**12}\n'
        for name, text in texts.items():
            (self.directory / name / "ledger.toml").write_text(text + accounts)
            if name != "ledger0":
                shutil.copy(self.directory / "ledger0/ledger.key", self.directory / name)

    def start_process(self, name, *options):
        arguments = (
            ["ledger"] if name.startswith("ledger") else ["host", ".", "--threads=1"] if name == "host" else ["node"]
        )
        (self.directory / name).mkdir(exist_ok=True)
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.binary, *arguments, *options],
                cwd=self.directory / name,
                stdout=log,
                stderr=log,
                env=self.get_environment(name),
            )

    def add_standby(self, name, primary_name):
        self.init_node(name, primary_name)
        self.start_process(name, "--standby")
        self.wait_until_in_sync(name, primary_name)

    def stop_process(self, name):
        self.processes[name].terminate()
        return self.processes[name].wait(40)

    def kill_process(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def read_token(self, name, scope="admin"):
        return (self.directory / name / f"data/{scope}.token").read_text().strip()

    def send_request(self, name, path, body=None, token=None, timeout_s=30):
        """Return the status and the decoded body. The status is 0 without a response."""
        connection = http.client.HTTPConnection(self.get_address(name, "api"), timeout=timeout_s)
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {token or self.read_token(name)}"},
            )
            response = connection.getresponse()
            content = response.read()
            is_json = response.getheader("content-type") == "application/json"
            return response.status, json.loads(content) if is_json else content.decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def call_api(self, name, path, body=None, **options):
        status, response = self.send_request(name, path, body, **options)
        if status != 200:
            raise RuntimeError(f"{path} on node {name} returned status {status}: {response}")
        return response

    def get_optional(self, name, path):
        status, response = self.send_request(name, path, timeout_s=5)
        return response if status == 200 else {}

    def get_info(self, name):
        return self.get_optional(name, "/v1/getinfo")

    def wait_until_synced(self, *names):
        for name in names:
            wait_until(lambda name=name: self.get_info(name).get("is_synced"))

    def wait_until_in_sync(self, *names):
        for name in names:
            wait_until(lambda name=name: self.get_optional(name, "/v1/standby").get("state") == "in_sync")

    def wait_until_active(self, *names):
        for name in names:
            wait_until(
                lambda name=name: (
                    (info := self.get_info(name)) and info["active_channel_count"] == info["channel_count"] > 0
                )
            )

    def open_channel(self, name, peer, capacity_msat=10**10):
        request = {
            "peer": self.node_ids[peer],
            "capacity_msat": capacity_msat,
            "push_msat": capacity_msat // 2,
            "allow_unknown_peer": True,
        }
        return self.call_api(name, "/v1/channels", request)["scid"]

    def create_invoice(self, name, amount_msat, **fields):
        return self.call_api(name, "/v1/invoices", {"amount_msat": amount_msat, **fields})

    def pay_invoice(self, name, invoice, wait=True, **options):
        return self.call_api(name, f"/v1/payments?wait={str(wait).lower()}", {"invoice": invoice["invoice"], **options})

    def wait_for_route(self, sender, receiver):
        wait_until(
            lambda: self.pay_invoice(sender, self.create_invoice(receiver, 1000))["status"] == "settled", interval_s=0.5
        )


def run_check(detect_bug, description):
    """Exit with 1 if `detect_bug(is_control)` is true, 0 if it is false, and 2 if it raises."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    try:
        has_bug = detect_bug(parser.parse_args().control)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(2)
    print("result: " + ("the bug shows" if has_bug else "the behaviour is correct"))
    sys.exit(int(bool(has_bug)))
