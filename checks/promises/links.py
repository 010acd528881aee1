"""The links that are cut, each between two machines or between a machine and the ledger."""

import contextlib
import socket
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

Address = tuple[str, int]
# A stall delays all bytes until the cut ends. A reset drops the next bytes and closes their connection.
CUT_MODES = ("stall", "reset")


@dataclass
class RelayedConnection:
    client_address: Address
    relay_address: Address
    target_name: str
    client_name: str | None = None


def format_kernel_address(address: Address) -> str:
    return f"{int.from_bytes(socket.inet_aton(address[0]), sys.byteorder):08X}:{address[1]:04X}"


def find_client_inode(connection: RelayedConnection) -> str | None:
    addresses = f"{format_kernel_address(connection.client_address)} {format_kernel_address(connection.relay_address)}"
    with Path("/proc/net/tcp").open() as file:
        return next((line.split()[9] for line in file if addresses in line), None)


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
        # A read of the kernel's table can skip a line while other sockets close.
        inode = find_client_inode(connection) or find_client_inode(connection)
        for name, process in self.processes.copy().items():
            if inode and process.returncode is None and has_socket(process, inode):
                return name
        return None
