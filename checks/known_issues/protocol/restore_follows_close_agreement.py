"""A restored honest node sends an update after its peer's close agreement, and is force-closed.

alice's only backup holds an add that bob never received. She loses her disk, recovers from the seed alone, and closes
the channel cooperatively during a ledger outage, so both agree and the ledger does not hear of it. She then restores
the backup. bob's `Reestablish` says that he has agreed to close, and she retransmits the add all the same.

--control takes the backup without a pending add.
"""

import shutil
import time

from network import Network, run_scenario, wait_until


def run_close(is_control):
    names = ["alice", "bob"]
    with Network(names, ledger_proxy_nodes=names) as network:

        def lose_disk():
            network.kill_process("alice")
            shutil.rmtree(network.directory / "alice/data")

        network.start_nodes(*names)
        scid = network.open_channel("alice", "bob")
        network.wait_for_channels(*names)
        text, _ = network.create_invoice("bob", 10**6)
        network.set_paused("bob", True)
        if not is_control:
            network.call_api("alice", "payments?wait=false", {"invoice": text})
            wait_until(
                lambda: network.call_api("alice", "getinfo")["pending_htlc_count"] == 1, 5, "alice adds the HTLC"
            )
        network.run_command("alice", "backup", "backup0")
        lose_disk()
        network.kill_process("bob")
        network.start_nodes(*names)
        network.wait_for_channels(*names)
        network.kill_process("ledger")
        network.call_api("alice", f"channels/{scid}/close", {})
        time.sleep(1)
        lose_disk()
        network.set_paused("bob", True)
        network.start_process("ledger")
        network.run_command("alice", "restore", "backup0")
        network.start_nodes("alice")
        # A new process waits 10 s before it submits the agreement of a close that its peer has started.
        network.kill_process("bob")
        network.start_nodes("bob")
        wait_until(
            lambda: (
                network.get_channel("bob", scid)["close_reason"] != "cooperative"
                or network.get_channel("bob", scid)["state"] == "closed"
            ),
            20,
        )
        channel = network.get_channel("bob", scid)
        print(f"bob's channel: {channel['state']}, {channel['close_reason']}")
        print(
            *(line for line in (network.directory / "bob.log").read_text().splitlines() if "close agreement" in line),
            sep="\n",
        )
        return channel["close_reason"] == "protocol_violation"


run_scenario(run_close)
