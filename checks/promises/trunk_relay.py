"""A relay in front of a host daemon's trunk listener, which damages or delays the bytes and counts them."""

import contextlib
import socket
import time
from dataclasses import dataclass, field

from links import Address, LinkTable, RelayedConnection
from relay import STALL_POLL_SECONDS, Relay

DELAY_SECONDS = 0.15
# These actions end the connection that they hit. The others last as long as their fault.
DAMAGE_ACTIONS = ("reset", "corrupt", "drop", "duplicate", "half_open")
DELAY_ACTIONS = ("stall", "one_way_stall", "delay")


@dataclass
class TrunkConditions:
    """What the relays of all daemons share."""

    action: str | None = None
    byte_counts: dict[Address, int] = field(default_factory=dict)  # By the client address of each connection.
    applied_actions: set[str] = field(default_factory=set)


class TrunkRelay(Relay):
    def __init__(self, listen_address: Address, target_address: Address, conditions: TrunkConditions) -> None:
        self._conditions = conditions
        self._half_open_clients: set[Address] = set()
        super().__init__(listen_address, target_address, "trunk", LinkTable())

    def _copy_bytes(self, source: socket.socket, destination: socket.socket, connection: RelayedConnection) -> None:
        """After `half_open`, the dialer sees the end of the connection, and the listener only silence."""
        conditions, client = self._conditions, connection.client_address
        is_from_dialer = True
        with contextlib.suppress(OSError):
            is_from_dialer = source.getsockname() == connection.relay_address
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if action := conditions.action:
                    conditions.applied_actions.add(action)
                if action == "half_open":
                    self._half_open_clients.add(client)
                    (source if is_from_dialer else destination).shutdown(socket.SHUT_RDWR)
                if action == "reset" or client in self._half_open_clients:
                    break
                destination.sendall(self._apply_action(action, data, is_from_dialer))
                conditions.byte_counts[client] = conditions.byte_counts.get(client, 0) + len(data)
        with contextlib.suppress(OSError):
            if client not in self._half_open_clients:
                destination.shutdown(socket.SHUT_RDWR)
            while client in self._half_open_clients and not is_from_dialer and source.recv(65536):
                pass

    def _apply_action(self, action: str | None, data: bytes, is_from_dialer: bool) -> bytes:
        if action == "stall" or (action == "one_way_stall" and is_from_dialer):
            while self._conditions.action == action:
                time.sleep(STALL_POLL_SECONDS)
        elif action == "delay":
            time.sleep(DELAY_SECONDS)
        elif action == "corrupt":
            return data[:-1] + bytes([data[-1] ^ 1])
        elif action == "drop":
            return b""
        elif action == "duplicate":
            return 2 * data
        return data
