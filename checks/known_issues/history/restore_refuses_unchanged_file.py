#!/usr/bin/env python3
"""`restore` refuses the unchanged node.toml of the member that made the backup, if the other member's file raised a retention limit.

--control raises the limit in the restoring member's file.
"""

import shutil
import signal

from harness import Network, run_check, wait_until


def detect_bug(is_control):
    with Network(["a"]) as network:
        network.add_standby("a2", "a")
        name, settings = "a" if is_control else "a2", "\n[history]\nmax_age_days = 4000\n"
        network.edit_configuration(
            name, lambda text: text.replace("\n[history]\n", settings) if "\n[history]\n" in text else text + settings
        )
        network.processes[name].send_signal(signal.SIGHUP)
        wait_until(lambda: "configuration reloaded" in network.read_log(name))
        network.run_command("a", "backup", "../node.backup", check=True)
        network.stop_process("a2"), network.stop_process("a")
        shutil.rmtree(network.directory / "a/data")
        return network.show_command("a", "restore", "../node.backup").returncode != 0


run_check(detect_bug, __doc__)
