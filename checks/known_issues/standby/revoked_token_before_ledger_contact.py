"""A node that is recovered from its seed accepts a revoked token until it first reaches the ledger.

A node without a standby revokes its tokens, loses its machine, and is recovered while the ledger is down.
Expected: the revoked token drains no node. --control keeps the ledger running.
"""

import shutil
import signal
import time

from pair_network import Network, run_script, wait_until


def check_behavior(is_control):
    with Network() as network:
        network.start_network(has_standby=False)
        network.write_config("bob", {"api": {"token_generation": 1}})
        network.send_signal("bob", signal.SIGHUP)
        wait_until(lambda: network.send_request("bob", "getinfo")[0] == 401, "the revocation")
        time.sleep(5)  # One heartbeat interval, in which the ledger stores the generation.
        network.kill_processes("bob")
        shutil.rmtree(network.directory / "bob")
        if not is_control:
            network.kill_processes("ledger0")
        network.start_processes("bob2")  # Its directory is from `init --recover`, and its client has the revoked token.
        wait_until(lambda: network.send_request("bob2", "getinfo")[0], "an API response")
        wait_until(lambda: network.send_request("bob2", "getinfo")[0] == 401, "status 401", 10, is_required=False)
        status, _ = network.send_request("bob2", "drain", {"is_draining": True})
        print(f"HTTP status for a drain request with the revoked token: {status}")
        return status == 200


run_script(check_behavior)
