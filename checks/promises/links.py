"""The links that are cut, each between two machines or between a machine and the ledger."""

import contextlib
import socket
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path

Address = tuple[str, int]
# A stall delays all bytes until the cut ends. A reset drops the next bytes and closes their connection.
CUT_MODES = ("stall", "reset")

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
INODE_OFFSET = 84  # Of idiag_inode in an inet_diag_msg that follows its nlmsghdr.


@dataclass
class RelayedConnection:
    client_address: Address
    relay_address: Address
    target_name: str
    client_name: str | None = None


def find_client_inode(connection: RelayedConnection) -> str | None:
    """Queries one socket through sock_diag(7). A scan of /proc/net/tcp takes seconds if the machine has many sockets."""
    (client_host, client_port), (relay_host, relay_port) = connection.client_address, connection.relay_address
    socket_id = struct.pack(
        "!HH16s16sIq", client_port, relay_port, socket.inet_aton(client_host), socket.inet_aton(relay_host), 0, -1
    )
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + socket_id
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST) + request)
        response = kernel.recv(4096)
    (message_type,) = struct.unpack_from("=H", response, 4)
    return str(struct.unpack_from("=I", response, INODE_OFFSET)[0]) if message_type == SOCK_DIAG_BY_FAMILY else None


def has_socket(process: subprocess.Popen[bytes], inode: str) -> bool:
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if path.readlink().name == f"socket:[{inode}]":
                    return True
    return False


class LinkTable:
    def __init__(self) -> None:
        self.cut_modes: dict[frozenset[str], str] = {}  # By the names of the two ends.
        self.processes: dict[str, subprocess.Popen[bytes]] = {}  # The last one of each machine.

    def get_cut_mode(self, connection: RelayedConnection) -> str | None:
        cut_modes = {ends: mode for ends, mode in self.cut_modes.copy().items() if connection.target_name in ends}
        if not cut_modes:
            return None
        client_name = connection.client_name or self._find_client(connection)
        if client_name is None:
            return "reset"  # The client has closed its socket.
        connection.client_name = client_name
        return cut_modes.get(frozenset((client_name, connection.target_name)))

    def _find_client(self, connection: RelayedConnection) -> str | None:
        """All peers dial one announced address and encrypt their ids, so only the kernel can name the dialer."""
        inode = find_client_inode(connection)
        for name, process in self.processes.copy().items():
            if inode and process.returncode is None and has_socket(process, inode):
                return name
        return None
