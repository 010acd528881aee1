#!/usr/bin/env python3
"""Damages the history of a pair's member five times, repairs it as docs/standby.md says, and compares `feereport`.

--control omits the fifth round.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Network, run_check

generator = random.Random(12)


class HistoryNetwork(Network):
    def init_node(self, name, seed_name=None):
        super().init_node(name, seed_name)
        settings = "\n[history]\nmax_size_mib = 1\n"
        self.edit_configuration(
            name, lambda text: text.replace("\n[history]\n", settings) if "\n[history]\n" in text else text + settings
        )


def detect_bug(is_control):
    with HistoryNetwork(["a", "b", "c"], node_settings="[standby]\nfailure_timeout_ms = 2000\n") as network:
        network.open_channel("a", "b"), network.open_channel("a", "c")
        network.wait_until_active("a", "b", "c")
        network.add_standby("a2", "a")
        network.wait_for_route("b", "c")
        primary, standby, settled_count, steps = "a", "a2", 1, []

        def send_payments(count):
            nonlocal settled_count
            steps.append(f"pay {count}")
            with ThreadPoolExecutor(16) as pool:
                settled_count += sum(
                    pool.map(
                        lambda _: network.pay_invoice("b", network.create_invoice("c", 10000))["status"] == "settled",
                        range(count),
                    )
                )
            time.sleep(1.2)

        def restart_standby():
            steps.append("restart standby")
            network.stop_process(standby), network.start_process(standby), network.wait_until_in_sync(standby, primary)

        def exchange_roles(is_kill=False):
            nonlocal primary, standby
            steps.append("kill" if is_kill else "switchover")
            if is_kill:
                network.kill_process(primary), network.wait_until_synced(standby), network.start_process(primary)
            else:
                network.run_command(primary, "standby", "switchover", check=True)
            primary, standby = standby, primary
            network.wait_until_active(primary, "b", "c"), network.wait_until_in_sync(primary, standby)

        def verify_history():
            exported = network.run_command(primary, "export")
            report = network.run_command(primary, "feereport", "--json")
            row_count = exported.stdout.count("settled")
            return (
                exported.returncode,
                row_count - settled_count,
                exported.stderr[:300],
                report.stderr[:300],
                "".join(report.stdout.split()),
            )

        send_payments(0)
        for _ in range(4 if is_control else 5):
            send_payments(generator.choice([20, 20, 200, 50]))
            if generator.random() < 0.5:
                restart_standby(), send_payments(generator.choice([0, 10]))
            target = generator.choice([primary, primary, primary, standby])
            paths = sorted((network.directory / target / "data/history").glob("0*"))
            if not paths:
                continue
            path, action = (
                generator.choice(paths + paths[-1:]),
                generator.choice(["flip", "header", "delete", "truncate", "delete all"]),
            )
            steps.append(
                f"{action} {path.name.lstrip('0')} of {len(paths)} at {'primary' if target == primary else 'standby'}"
            )
            if action.startswith("delete"):
                [other.unlink() for other in (paths if action == "delete all" else [path])]
            elif action == "truncate":
                os.truncate(path, generator.randrange(path.stat().st_size))
            else:
                with path.open("r+b") as file:
                    offset = 12 if action == "header" else generator.randrange(path.stat().st_size)
                    file.seek(offset)
                    value = file.read(1)[0]
                    file.seek(offset)
                    file.write(bytes([value ^ 4]))
            send_payments(generator.choice([0, 10, 300]))
            if target == standby or generator.random() < 0.7:
                restart_standby(), send_payments(generator.choice([0, 10, 300]))
            for _ in range(2):
                exchange_roles(generator.random() < 0.4), send_payments(generator.choice([0, 5]))
                result = verify_history()
                if any(result[:4]) or f":{settled_count}," not in result[4]:
                    print(
                        "VIOLATION",
                        steps,
                        settled_count,
                        result,
                        [
                            str(path.relative_to(network.directory)) + f" {path.stat().st_size}"
                            for path in network.directory.glob("a*/data/**/history/*0*")
                        ],
                    )
                    return True
        return False


run_check(detect_bug, __doc__)
