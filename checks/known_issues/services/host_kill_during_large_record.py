"""Running nodes outlast a kill of the host daemon. A node exits if the kill meets a record of over 32 MiB.

While the daemon is down, 80 clients each send a batch of 1,000 invoices, which the node joins in one record. The daemon
starts, is killed --delay-s after the node has connected, and starts again after --outage-s. --control omits that kill.
"""

import json
import socket
import time
from pathlib import Path

from network import Network, parse_address, run_main, wait_until

BODY = json.dumps({"requests": [{"amount_msat": 1000, "description": "x" * 400}] * 1000})


def measure_cpu_ticks(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]))


def wait_until_idle(process):
    previous_ticks = None
    while previous_ticks is None or measure_cpu_ticks(process) > previous_ticks + 2:
        previous_ticks = measure_cpu_ticks(process)
        time.sleep(1)


def check_recovery(arguments):
    with Network(["alice"], hosted_nodes=["alice"]) as network:
        network.kill_processes("host")
        time.sleep(1)
        request = (
            f"POST /v1/invoices/batch HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {network.tokens['alice']}\r\n"
            f"Content-Length: {len(BODY)}\r\n\r\n{BODY}"
        ).encode()
        connections = [
            socket.create_connection(parse_address(network.addresses["alice", "api"]), 60) for _ in range(80)
        ]
        for connection in connections:
            connection.sendall(request)
        wait_until_idle(network.processes["alice"])
        network.start_processes("host")
        if not arguments.control:
            wait_until(lambda: network.read_log("alice").count("connected to the host daemon") > 1, interval_s=0.001)
            time.sleep(arguments.delay_s)
            network.kill_processes("host")
            time.sleep(arguments.outage_s)
            network.start_processes("host")
        process = network.processes["alice"]
        wait_until(lambda: process.poll() is not None or network.call_api("alice", "getinfo"))
        print(f"the node's exit status is {process.poll()}", *network.read_log("alice").splitlines()[-4:], sep="\n")
        return process.poll() is not None


def add_arguments(parser):
    parser.add_argument("--delay-s", type=float, default=0.02)
    parser.add_argument("--outage-s", type=float, default=15)


run_main(check_recovery, __doc__, add_arguments)
