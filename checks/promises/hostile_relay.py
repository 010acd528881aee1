"""A TCP relay in front of the `sablewire relay` that tampers with the nodes' bytes, as a hostile relay could."""

import collections
import contextlib
import itertools
import random
import socket
import threading
import time
from collections.abc import Callable

from links import Address, LinkTable, RelayedConnection
from relay import Relay

HOSTILE_ACTIONS = ("drop", "delay", "withhold", "reorder", "replay", "substitute", "alter", "replay_session")
# Each node then keeps most sessions for several seconds, and so keeps returning to the relay.
MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 0.5, 2.5
MAX_DELAY_SECONDS = 3
MAX_RECORDED_CHUNK_COUNT = 256


class HostileRelay(Relay):
    """Applies each action in turn to the next chunk in each direction, on whichever connection has one."""

    def __init__(self, listen_address: Address, target_address: Address, target_name: str, links: LinkTable) -> None:
        self._lock = threading.Lock()
        self._generator = random.Random()
        self._steps = itertools.cycle(itertools.product(HOSTILE_ACTIONS, (True, False)))
        self._step = next(self._steps)
        self._due_time = float("inf")
        self._write_entry: Callable[..., None] = lambda *_, **__: None
        # By `is_from_node`, of all connections.
        self._recent_chunks: dict[bool, collections.deque[bytes]] = {
            is_from_node: collections.deque(maxlen=MAX_RECORDED_CHUNK_COUNT) for is_from_node in (True, False)
        }
        super().__init__(listen_address, target_address, target_name, links)

    def tamper_until_stopped(self, seed: str, is_stopping: threading.Event, write_entry: Callable[..., None]) -> None:
        with self._lock:
            self._generator.seed(seed)
            self._write_entry, self._due_time = write_entry, time.monotonic()
        is_stopping.wait()
        with self._lock:
            self._due_time = float("inf")

    def _take_action(self, is_from_node: bool) -> str | None:
        with self._lock:
            action, expected_direction = self._step
            if time.monotonic() < self._due_time or is_from_node != expected_direction:
                return None
            self._step = next(self._steps)
            self._due_time = time.monotonic() + self._generator.uniform(MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS)
            self._write_entry("relay_tampering", action=action, is_from_node=is_from_node)
            return action

    def _copy_bytes(self, source: socket.socket, destination: socket.socket, connection: RelayedConnection) -> None:
        chunks: list[bytes] = []
        held_chunk, is_withholding = b"", False
        with contextlib.suppress(OSError):
            is_from_node = source.getsockname() == connection.relay_address
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(65536)) and self._wait_for_link(connection):
                if is_withholding:
                    continue
                action = self._take_action(is_from_node) if chunks else None
                if action == "withhold":
                    is_withholding = True
                elif action == "reorder" and not held_chunk:
                    held_chunk = data
                else:
                    destination.sendall(self._apply_action(action, data, chunks, is_from_node) + held_chunk)
                    held_chunk = b""
                if len(chunks) < MAX_RECORDED_CHUNK_COUNT:
                    chunks.append(data)
                self._recent_chunks[is_from_node].append(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def _apply_action(self, action: str | None, data: bytes, earlier_chunks: list[bytes], is_from_node: bool) -> bytes:
        """Return the bytes to send in place of `data`."""
        if action == "drop":
            return b""
        if action == "delay":
            time.sleep(self._generator.uniform(0, MAX_DELAY_SECONDS))
        elif action == "replay":
            return earlier_chunks[-1] + data
        elif action == "substitute":
            return self._generator.choice(tuple(self._recent_chunks[is_from_node]))
        elif action == "alter":
            index = self._generator.randrange(len(data))
            return data[:index] + bytes([data[index] ^ (1 << self._generator.randrange(8))]) + data[index + 1 :]
        elif action == "replay_session" and is_from_node:
            threading.Thread(target=self._replay_session, args=([*earlier_chunks, data],), daemon=True).start()
        elif action == "replay_session":
            return b"".join(earlier_chunks) + data
        return data

    def _replay_session(self, chunks: list[bytes]) -> None:
        """Send all that a node has sent on one connection to the ledger again, on a new one."""
        with contextlib.suppress(OSError), socket.create_connection(self._target_address, MAX_DELAY_SECONDS) as server:
            server.sendall(chunks[0])
            server.recv(65536)
            server.sendall(b"".join(chunks[1:]))
            server.recv(65536)
