"""A member that has lost its data directory and seed.paired answers as an empty node until it reaches the ledger.

The standby loses both, and restarts without --standby while its ledger connection stalls.
Expected: it does not answer 404 for a confirmed invoice. --control keeps seed.paired.
"""

import shutil

from pair_network import Network, run_script, wait_until


def check_behavior(is_control):
    with Network(has_proxies=True) as network:
        network.start_network()
        primary, standby = network.wait_for_sync()
        payment_hash = network.call_api(primary, "invoices", {"amount_msat": 1000})["fields"]["payment_hash"]
        network.kill_processes(standby)
        shutil.rmtree(network.directory / standby / "data")
        if not is_control:
            (network.directory / standby / "seed.paired").unlink()
        network.ledger_proxies[standby][0].set_forwarding(False)
        network.start_processes(standby)
        status = wait_until(lambda: network.send_request(standby, f"invoices/{payment_hash}")[0], "an API response")
        print(f"HTTP status for the confirmed invoice: {status}")
        return status == 404


run_script(check_behavior)
