"""A restart of the standby during a ledger outage stops the pair's service until the ledger returns.

Expected: a member creates an invoice within 20 s of the restart. --control keeps the ledger running.
"""

from pair_network import Network, run_script, wait_until


def check_behavior(is_control):
    with Network() as network:
        network.start_network()
        members = _, standby = network.wait_for_sync()
        if not is_control:
            network.kill_processes("ledger0")
        network.kill_processes(standby)
        network.start_processes(standby)
        is_serving = wait_until(
            lambda: any(network.call_api(name, "invoices", {"amount_msat": 1000}) for name in members),
            "an invoice",
            20,
            is_required=False,
        )
        print(f"is_serving: {is_serving}; roles: {[network.get_role(name) for name in members]}")
        return not is_serving


run_script(check_behavior)
