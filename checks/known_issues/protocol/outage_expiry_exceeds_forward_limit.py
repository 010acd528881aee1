"""For 30 s after a ledger outage, a forwarder with `max_forward_expiry_ticks` refuses every default payment.

alice -> hub -> bob, with max_forward_expiry_ticks = 500. The ledger is down for 440 ticks, and hub restarts meanwhile.
Once all nodes are synced and all channels active, alice pays ordinary invoices. She adds the downtime to their expiry,
and hub does not add it to its limit.

--control leaves hub's restart out.
--explicit-expiry has no limit and no restart. During the outage alice pays with an `expiry_tick` 150 ticks after the
stopped ledger's tick. Its control pays at the start of the outage.
"""

import sys
import time

from network import Network, run_scenario, wait_until


def run_payments(is_control):
    names, has_explicit_expiry = ["alice", "hub", "bob"], "--explicit-expiry" in sys.argv
    with Network(
        names, tick_ms=50, switch_settings="" if has_explicit_expiry else "max_forward_expiry_ticks = 500"
    ) as network:
        network.start_nodes(*names)
        network.open_channel("alice", "hub")
        network.open_channel("hub", "bob")
        network.wait_for_channels(*names)

        def send_payment(key, **options):
            invoice, _ = network.create_invoice("bob", 10**6)
            network.call_api("alice", "payments", {"invoice": invoice, "idempotency_key": key, **options}, timeout_s=4)

        def get_result(key):
            payment = network.call_api("alice", f"payments/{key}?wait=true", timeout_s=20)
            print(key, payment["status"], payment.get("failure_reason"))
            return payment["status"]

        send_payment("before")
        assert get_result("before") == "settled"
        network.stop_process("ledger")
        time.sleep(1 if has_explicit_expiry and is_control else 22)
        if has_explicit_expiry:
            send_payment("during", expiry_tick=network.call_api("alice", "getinfo")["tick"] + 150)
            network.start_process("ledger")
            return get_result("during") != "settled"
        if not is_control:
            network.stop_process("hub")
            network.start_nodes("hub", waits_for_ledger=False)
        network.start_process("ledger")
        wait_until(
            lambda: all(network.call_api(name, "getinfo").get("is_synced") for name in names),
            20,
            "all nodes are synced",
        )
        network.wait_for_channels(*names)
        results = []
        for index in range(5):
            send_payment(f"after-{index}")
            results.append(get_result(f"after-{index}"))
            time.sleep(2)
        return "failed" in results


run_scenario(run_payments)
