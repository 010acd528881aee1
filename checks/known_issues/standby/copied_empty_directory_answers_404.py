"""K36: a directory that started empty must give 503 until its first grant, and gives 404 once it has been moved.

A member loses its data directory and seed.paired, and starts without the ledger. It is killed, and its new directory is moved
by a copy, as to another volume. Expected: no 404 for a confirmed invoice. --control omits the move.
"""

import shutil

from pair_network import Network, run_script, wait_until


def check_behavior(is_control):
    with Network(has_proxies=True) as network:
        network.start_network()
        name, _ = network.wait_for_sync()
        directory = network.directory / name
        path = "invoices/" + network.call_api(name, "invoices", {"amount_msat": 1000})["fields"]["payment_hash"]
        network.kill_processes(name)
        network.ledger_proxies[name][0].set_forwarding(False)
        shutil.rmtree(directory / "data")
        (directory / "seed.paired").unlink()
        network.start_processes(name)
        print("first start:", wait_until(lambda: network.send_request(name, path)[0], "an API response"))
        network.kill_processes(name)
        if not is_control:
            (directory / "data").rename(directory / "original")
            shutil.copytree(directory / "original", directory / "data")
        network.start_processes(name)
        status = wait_until(lambda: network.send_request(name, path)[0], "an API response")
        print(
            f"second start: {status}; a new invoice: {network.send_request(name, 'invoices', {'amount_msat': 1000})[0]}"
        )
        return status == 404


run_script(check_behavior)
