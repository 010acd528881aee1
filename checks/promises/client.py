"""Send requests to the nodes and the ledger, and record each one with its response."""

import http.client
import json
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from network import Network
from recorder import JsonObject, Recorder
from topology import NODES

TIMEOUT_SECONDS = 60
Result = TypeVar("Result")


@dataclass(frozen=True)
class Response:
    status: int  # 0 if no response arrived.
    body: Any


class Client:
    def __init__(self, network: Network, recorder: Recorder) -> None:
        self.network = network
        self.recorder = recorder
        self.ledger_tick = 0
        self.payment_requests: dict[str, JsonObject] = {}  # By idempotency key.
        self.closed_channels: set[frozenset[str]] = set()  # Includes those that are still closing.
        self.departed_nodes: set[str] = set()  # They never start again.
        # By machine, the payment hashes whose `settle` it has acknowledged since its last loss of a disk.
        self.fulfilled_hashes: dict[str, set[str]] = {}
        self.is_stopping = threading.Event()
        self.samplers: list[threading.Thread] = []  # They end once `is_stopping` is set.
        self._tokens: dict[str, str] = {}

    def get_remaining_nodes(self) -> list[str]:
        return [node for node in NODES if node not in self.departed_nodes]

    def wait_until(self, get_result: Callable[[], Result | None], description: str) -> Result:
        """Return the first truthy value of `get_result`."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (result := get_result()):
            if self.is_stopping.wait(0.25) or time.monotonic() > deadline:
                raise TimeoutError(f"timeout of {TIMEOUT_SECONDS} s while waiting for {description}")
        return result

    def poll_condition(self, is_met: Callable[[], bool], timeout_seconds: float) -> None:
        """Like `wait_until`, but a timeout is left to the checks of the record."""
        deadline = time.monotonic() + timeout_seconds
        while not is_met() and time.monotonic() < deadline:
            time.sleep(0.25)

    def wait_for_tick(self, tick: int) -> None:
        self.wait_until(lambda: self.ledger_tick >= tick, f"tick {tick}")

    def get_headers(self, node: str) -> dict[str, str]:
        if not self._tokens.get(node):
            self._tokens[node] = (self.network.get_directory(node) / "data/admin.token").read_text().strip()
        return {"Authorization": f"Bearer {self._tokens[node]}"}

    def send_request(
        self, node: str, path: str, body: JsonObject | None = None, checkpoint: str | None = None
    ) -> Response:
        """Send one POST of `body`, or one GET if `body` is None. `node` is an alias or a machine's name."""
        start_time, machine = self.recorder.get_time(), self.network.machines[node]
        connection = http.client.HTTPConnection(*self.network.get_api_address(machine.name), timeout=TIMEOUT_SECONDS)
        try:
            method, payload = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, payload, self.get_headers(node))
            http_response = connection.getresponse()
            response = Response(http_response.status, json.loads(http_response.read()))
        except (OSError, http.client.HTTPException) as error:
            response = Response(0, repr(error))
        finally:
            connection.close()
        if response.status == 200 and path.endswith("/settle"):
            self.fulfilled_hashes.setdefault(machine.name, set()).add(response.body["payment_hash"])
        self.recorder.write_entry(
            "request",
            start_time=start_time,
            node=machine.node,
            machine=machine.name,
            path=path,
            body=body,
            status=response.status,
            response=response.body,
            checkpoint=checkpoint,
        )
        return response

    def retry_request(
        self, node: str, path: str, body: JsonObject | None = None, checkpoint: str | None = None
    ) -> Response:
        """Repeat a request until its response has a status below 500."""

        def get_response() -> Response | None:
            response = self.send_request(node, path, body, checkpoint)
            return response if 0 < response.status < 500 else None

        return self.wait_until(get_response, f"a response to {path} from {node}")

    def fetch_json(self, node: str, path: str, body: JsonObject | None = None, checkpoint: str | None = None) -> Any:
        """Return the response body of a request that must succeed."""
        response = self.retry_request(node, path, body, checkpoint)
        if response.status != 200:
            raise RuntimeError(f"{node} answered {path} with status {response.status}: {response.body}")
        return response.body

    def fetch_list(self, node: str, resource: str, checkpoint: str | None = None) -> list[JsonObject]:
        """Return the items of every page of `resource`."""
        items = []
        start_index: int | None = 0
        while start_index is not None:
            page = self.fetch_json(node, f"/v1/{resource}?limit=1000&start_index={start_index}", checkpoint=checkpoint)
            items += page["items"]
            start_index = page["next_index"]
        return items

    def fetch_ledger_status(self, checkpoint: str | None = None) -> JsonObject:
        return self.wait_until(lambda: self.query_ledger("status", checkpoint=checkpoint), "the ledger's status")

    def query_ledger(self, *arguments: str, checkpoint: str | None = None) -> JsonObject | None:
        """Return the output of `sablewire ledger ARGUMENTS --json`, or None if the command fails."""
        start_time = self.recorder.get_time()
        options = ["--json", *(f"--address={address}" for address in self.network.get_replica_addresses())]
        response: JsonObject | None
        try:
            response = json.loads(self.network.run_command("ledger", *arguments, *options, timeout_seconds=5))
        except subprocess.SubprocessError:
            response = None
        self.recorder.write_entry(
            "ledger", start_time=start_time, arguments=arguments, response=response, checkpoint=checkpoint
        )
        if response and arguments == ("status",):
            self.ledger_tick = response["tick"]
        return response
