"""A cooperative close that waits for an HTLC takes its channel out of service, names no HTLC and cannot be cancelled.

sender -> forwarder -> receiver carries a hold. The forwarder restarts while the sender is offline, and the receiver
cancels the hold. The forwarder keeps the failed HTLC in the channel until the sender returns, or until 2,016 ticks
after its expiry. The forwarder's operator then closes the channel to the receiver cooperatively.

--control leaves the hold pending, so that the close waits for an HTLC that has not failed.
"""

import time

from network import Network, run_scenario, wait_until


def run_close(is_control):
    names = ["sender", "forwarder", "receiver"]
    with Network(names, tick_ms=500) as network:
        network.start_nodes(*names)
        network.open_channel("sender", "forwarder")
        scid = network.open_channel("forwarder", "receiver")
        network.wait_for_channels(*names)
        text, payment_hash = network.create_invoice("receiver", 1_000_000, hold={"duration_ms": 0, "action": "wait"})
        network.call_api("sender", "payments?wait=false", {"invoice": text})
        wait_until(
            lambda: network.get_invoice("receiver", payment_hash).get("status") == "accepted",
            15,
            "the receiver accepts the hold",
        )
        network.stop_process("sender")
        network.stop_process("forwarder")
        network.start_nodes("forwarder")
        network.wait_for_channels("receiver")
        if not is_control:
            network.call_api("receiver", f"invoices/{payment_hash}/cancel", {})
        network.call_api("forwarder", f"channels/{scid}/close", {})
        time.sleep(12)
        channel = network.get_channel("forwarder", scid)
        payment = network.call_api(
            "forwarder", "payments", {"invoice": network.create_invoice("receiver", 1_000_000)[0]}
        )
        status, response = network.send_request("forwarder", f"channels/{scid}/close", {"cancel": True})
        print(
            f"12 s after the request: state {channel['state']}, in_flight_msat {channel['in_flight_msat']}; a payment is {payment['status']} "
            f"{payment['failure_reason']}; cancel gives status {status} {response.get('message', '')}"
        )
        return channel["state"] == "closing" and (payment["status"] != "settled" or status != 200)


run_scenario(run_close)
