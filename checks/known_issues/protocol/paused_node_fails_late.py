"""A forwarder that is paused across an HTLC's expiry fails it upstream only after that expiry.

sender - forwarder - receiver carries a hold that is never settled. The forwarder is paused until 20 ticks after the
incoming expiry. Expected: its forward has failed by that expiry. --control omits the pause.
"""

import time

from network import Network, run_scenario, wait_until


def run_hold(is_control):
    with Network(["sender", "forwarder", "receiver"], tick_ms=50) as network:
        network.start_nodes(*network.nodes)
        network.open_channel("sender", "forwarder")
        network.open_channel("forwarder", "receiver")
        network.wait_for_channels(*network.nodes)
        text, payment_hash = network.create_invoice("receiver", 1_000_000, hold={"duration_ms": 0, "action": "wait"})
        network.call_api("sender", "payments?wait=false", {"invoice": text})
        wait_until(
            lambda: network.get_invoice("receiver", payment_hash)["status"] == "accepted", 15, "the receiver accepts"
        )
        expiry_tick = network.get_invoice("receiver", payment_hash)["htlc_expiry_tick"] + 40  # The expiry delta.
        network.set_paused("forwarder", not is_control)
        wait_until(lambda: network.get_tick() > expiry_tick, 120, "the incoming HTLC expires", 0.3)
        expired_at_ms = time.time() * 1000
        time.sleep(1)
        network.set_paused("forwarder", False)
        forward = wait_until(lambda: network.list_items("forwarder", "forwards"), 30, "the forward resolves")[0]
        delay_ms = forward["resolved_at_ms"] - expired_at_ms
        print(f"the forward is {forward['status']} at {delay_ms:+.0f} ms from the incoming expiry")
        assert forward["status"] == "failed"
        return delay_ms > 0


run_scenario(run_hold)
