"""A peer with the unchanged binary and two backups of its own directory makes a running node restart as stale.

The victim has been restored once. At that rebuild the peer ran from an old backup, and so withheld the victim's last
signatures. The victim is then verified, is not stale, and loses nothing more. The peer restores its newer backup, and
the victim's new invoice becomes `outcome_unknown`. The peer repeats that with each of its later backups.

--control never restores the victim. The peer does the same.
"""

import shutil
import time

from network import Network, run_scenario, wait_until

ROUND_COUNT = 5


def run_attack(is_control):
    with Network(["victim", "peer"]) as network:

        def restore_node(name, backup):
            network.stop_process(name)
            shutil.rmtree(network.directory / name / "data")
            network.run_command(name, "restore", backup)

        def wait_for_rebuild():
            wait_until(
                lambda: all(
                    (info := network.call_api(name, "getinfo"))
                    and info["active_channel_count"] == 1
                    and not info["is_stale"]
                    for name in network.nodes
                ),
                40,
                "the channel is verified",
            )

        network.start_nodes("victim", "peer")
        network.open_channel("victim", "peer")
        network.wait_for_channels("victim", "peer")
        for name in network.nodes:
            network.run_command(name, "backup", "backup0")
        for index in range(1, ROUND_COUNT + 1):
            text, _ = network.create_invoice("peer", 1000)
            assert network.call_api("victim", "payments", {"invoice": text})["status"] == "settled"
            time.sleep(0.4)
            network.run_command("peer", "backup", f"backup{index}")
        restored_names = ["peer"] if is_control else ["peer", "victim"]
        for name in restored_names:
            restore_node(name, "backup0")
        network.start_nodes(*restored_names)
        statuses = []
        for index in range(1, ROUND_COUNT + 1):
            wait_for_rebuild()
            _, payment_hash = network.create_invoice("victim", 1000)
            restore_node("peer", f"backup{index}")
            network.start_nodes("peer")
            time.sleep(3)
            if network.processes["victim"].poll() is not None:
                print("the victim has exited with status", network.processes["victim"].poll())
                network.start_nodes("victim")
            statuses.append(
                wait_until(
                    lambda payment_hash=payment_hash: network.get_invoice("victim", payment_hash),
                    30,
                    "the victim answers",
                )["status"]
            )
            print(f"round {index}: the victim's new invoice is {statuses[-1]}")
        print(
            *(line for line in (network.directory / "victim.log").read_text().splitlines() if "memory lacks" in line),
            sep="\n",
        )
        return "outcome_unknown" in statuses


run_scenario(run_attack)
