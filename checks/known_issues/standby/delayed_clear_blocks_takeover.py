"""S4: a standby that has every confirmed record must take over once the ledger is back.

While the ledger is paused, the members' connection is reset, and the pair continues its session (K125). The primary is then lost,
and the ledger resumes. docs/standby.md: "If a member fails too, it needs the ledger". --control omits the reset.
--stall stalls the link for 2 s instead of resetting it.
"""

import signal
import sys
import time

from pair_network import Network, run_script, wait_until


def check_behavior(is_control):
    settings = {name: {"standby": {"failure_timeout_ms": 1000}} for name in ("bob", "bob2")}
    with Network(settings=settings, has_proxies=True) as network:
        network.start_network()
        primary, standby = network.wait_for_sync()
        network.send_signal("ledger0", signal.SIGSTOP)
        if "--stall" in sys.argv:
            network.peer_proxies[standby].set_forwarding(False)
            time.sleep(2)
            network.peer_proxies[standby].set_forwarding(True)
        elif not is_control:
            network.peer_proxies[standby].close_connections()
        wait_until(lambda: network.call_api(primary, "invoices", {"amount_msat": 1000}), "an invoice", 15)
        time.sleep(3)
        for name in (primary, standby):
            print(name, network.get_role(name), network.call_api(name, "standby")["warning"])
        network.kill_processes(primary)
        network.send_signal("ledger0", signal.SIGCONT)
        has_taken_over = network.wait_for_primary(standby, 20, is_required=False)
        print(
            "after the ledger's return:",
            network.get_role(standby),
            network.send_request(standby, "getinfo")[1].get("message"),
        )
        return not has_taken_over


run_script(check_behavior)
