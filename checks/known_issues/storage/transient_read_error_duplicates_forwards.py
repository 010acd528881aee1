"""The last sector of the newest history file is unreadable during one start, and readable again afterwards.

Expected: the list, the export and feereport have each forward once. --control restarts without the read error. It needs
`cc`.
"""

import json
import subprocess
from pathlib import Path

from history_support import CHANNELS, export_rows, list_history_files, send_forwards
from network import Network, run_main, wait_until

SECTOR_BYTES = 4096


def check_behaviour(is_control):
    with Network(CHANNELS) as network:
        library_path = network.directory / "read_error.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("read_error.c"), "-ldl"], check=True
        )
        for _ in range(4):
            send_forwards(network, 20, 0)
            network.list_items("hub", "forwards")  # A query ends the current frame.
        network.wait_until_idle()
        network.stop_process("hub")
        path = list_history_files(network, ".forwards1")[-1]
        if not is_control:
            offset = (path.stat().st_size - 1) // SECTOR_BYTES * SECTOR_BYTES
            network.environments["hub"] = {
                "LD_PRELOAD": str(library_path),
                "READ_ERROR_SUFFIX": path.name,
                "READ_ERROR_OFFSET": str(offset),
            }
        network.start_process("hub")
        process = network.processes["hub"]
        wait_until(lambda: process.poll() is not None or network.call_api("hub", "getinfo"), "the start or the exit")
        if process.poll() is None:
            network.stop_process("hub")
        network.environments.clear()
        network.start_process("hub")
        network.wait_until_confirmed(*network.nodes)
        send_forwards(network, 5, 0)
        network.wait_until_idle()
        print("files:", [(path.name, path.stat().st_size) for path in list_history_files(network, "")])
        (rows, result), (items, warnings) = export_rows(network), network.list_items("hub", "forwards")
        print(
            f"export: {len(rows)} rows, exit status {result.returncode}, stderr {result.stderr!r}; list: {len(items)} items, {warnings}"
        )
        counts = {"the export": len(rows), "the list": len(items)}
        counts["feereport"] = json.loads(network.run_command("hub", "feereport", "--json").stdout)["total"][
            "settled_count"
        ]
        return [f"{source} has {count} forwards instead of 85" for source, count in counts.items() if count != 85]


run_main(check_behaviour)
