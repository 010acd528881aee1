"""A TCP proxy that can drop all traffic without closing a connection, as a network partition does."""

import contextlib
import socket
import threading


def parse_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


class Proxy:
    def __init__(self, listen_address: str, target_address: str) -> None:
        self.listener, self.target_address = socket.create_server(parse_address(listen_address)), target_address
        self.connections: list[socket.socket] = []
        self.is_partitioned = False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while self.listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                self.connections.append(client := self.listener.accept()[0])
                if not self.is_partitioned:
                    self.connect_client(client)

    def connect_client(self, client: socket.socket) -> None:
        try:
            self.connections.append(server := socket.create_connection(parse_address(self.target_address)))
        except OSError:
            return client.close()
        for source, destination in ((client, server), (server, client)):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.relay_bytes, args=(source, destination), daemon=True).start()

    def relay_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not self.is_partitioned:
                destination.sendall(data)
        if not self.is_partitioned:
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)

    def set_partitioned(self, is_partitioned: bool) -> None:
        if not is_partitioned:  # The old connections have lost bytes.
            self.close_connections()
        self.is_partitioned = is_partitioned

    def close_connections(self) -> None:
        while self.connections:
            with self.connections.pop() as connection, contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close_listener(self) -> None:
        self.connections.append(self.listener)
        self.close_connections()
