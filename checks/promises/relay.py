"""A TCP relay that isolates its target by moving no bytes, and applies the cuts of single links to it."""

import contextlib
import socket
import threading
import time

from links import Address, LinkTable, RelayedConnection

STALL_POLL_SECONDS = 0.02


class Relay:
    def __init__(self, listen_address: Address, target_address: Address, target_name: str, links: LinkTable) -> None:
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        self._target_address = target_address
        self._target_name = target_name
        self._links = links
        self._listener = socket.create_server(listen_address)
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        while True:
            client, client_address = self._listener.accept()
            connection = RelayedConnection(client_address, self._listener.getsockname(), self._target_name)
            threading.Thread(target=self._relay_connection, args=(client, connection), daemon=True).start()

    def _relay_connection(self, client: socket.socket, connection: RelayedConnection) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(self._target_address) as server:
            thread = threading.Thread(target=self._copy_bytes, args=(server, client, connection), daemon=True)
            thread.start()
            self._copy_bytes(client, server, connection)
            thread.join()

    def _wait_for_link(self, connection: RelayedConnection) -> bool:
        """Return False if a cut resets the connection."""
        self.is_forwarding.wait()
        while (cut_mode := self._links.get_cut_mode(connection)) == "stall":
            time.sleep(STALL_POLL_SECONDS)
        return cut_mode != "reset"

    def _copy_bytes(self, source: socket.socket, destination: socket.socket, connection: RelayedConnection) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(65536)) and self._wait_for_link(connection):
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
