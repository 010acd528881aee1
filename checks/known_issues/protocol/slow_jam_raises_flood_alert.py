"""The expiry of a slow jam raises a false `failure_flood` alert.

sender - forwarder - receiver carries 160 holds of over 10 s, which raise `slots_held` and then expire.
Expected: the forwarder reports no flood. --control settles the holds.
"""

from network import Network, run_scenario, wait_until

HOLD_COUNT = 160


def run_jam(is_control):
    with Network(["sender", "forwarder", "receiver"]) as network:

        def list_alert_kinds():
            return [alert["kind"] for alert in network.call_api("forwarder", "alerts")]

        network.start_nodes(*network.nodes)
        network.open_channel("sender", "forwarder")
        network.open_channel("forwarder", "receiver")
        network.wait_for_channels(*network.nodes)
        invoices = [
            network.create_invoice("receiver", 10_000, hold={"duration_ms": 15_000, "action": "wait"})
            for _ in range(HOLD_COUNT)
        ]
        for text, _ in invoices:
            assert network.call_api("sender", "payments?wait=false", {"invoice": text})
        wait_until(lambda: "slots_held" in list_alert_kinds(), 30, "the forwarder reports slots_held")
        assert "failure_flood" not in list_alert_kinds()
        if is_control:
            for _, payment_hash in invoices:
                network.call_api("receiver", f"invoices/{payment_hash}/settle", {})
        wait_until(lambda: network.call_api("forwarder", "getinfo")["pending_htlc_count"] == 0, 90, "the holds resolve")
        has_flood_alert = wait_until(lambda: "failure_flood" in list_alert_kinds(), 2)
        print("alerts:", list_alert_kinds())
        return has_flood_alert


run_scenario(run_jam)
