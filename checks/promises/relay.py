"""A TCP relay that isolates the ledger by moving no bytes."""

import contextlib
import socket
import threading

Address = tuple[str, int]


class Relay:
    def __init__(self, listen_address: Address, target_address: Address) -> None:
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        self._target_address = target_address
        self._listener = socket.create_server(listen_address)
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        while True:
            client, _ = self._listener.accept()
            threading.Thread(target=self._relay_connection, args=(client,), daemon=True).start()

    def _relay_connection(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(self._target_address) as server:
            thread = threading.Thread(target=self._copy_bytes, args=(server, client), daemon=True)
            thread.start()
            self._copy_bytes(client, server)
            thread.join()

    def _copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                self.is_forwarding.wait()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
