"""While a sender is paused, a forwarder's channel has more than 483 pending HTLCs, and more funds in flight than its
cap.

alice sends 300 holds over bob->carol and is paused. carol fulfills them, and dave sends 300 more. The cap is 400
payments. With `--control` alice keeps running.
"""

import argparse
import time

from network import AMOUNT_MSAT, Network, run_script, wait_until

HOLD_COUNT = 300
CAP_MSAT = 400 * AMOUNT_MSAT


def check_limits(arguments: argparse.Namespace) -> list[str]:
    with Network([("alice", "bob"), ("dave", "bob"), ("bob", "carol")]) as network:
        scid = network.scids["bob", "carol"]
        network.call_api("bob", "chanpolicy", {"scid": scid, "max_in_flight_msat": CAP_MSAT})
        batches = [network.create_hold_invoices("carol", HOLD_COUNT) for _ in range(2)]
        for invoice in batches[0]:
            network.pay_invoice("alice", invoice, False)
        wait_until(lambda: network.get_channel("carol", "bob")["incoming_htlc_count"] == HOLD_COUNT)
        network.set_paused("alice", not arguments.control)
        for invoice in batches[0]:
            network.end_hold("carol", invoice, "settle")
        for invoice in batches[1]:
            network.pay_invoice("dave", invoice, False)
        time.sleep(2)
        channel = network.get_channel("bob", "carol")
        htlc_count = sum(htlc["scid"] == scid for htlc in network.call_api("bob", "htlcs"))
        print(
            f"bob->carol: {htlc_count} listed HTLCs,",
            {key: channel[key] for key in ("outgoing_htlc_count", "in_flight_msat")},
            f"cap {CAP_MSAT}",
        )
        return [
            f"{label} is {value}, and the limit is {limit}"
            for label, value, limit in (
                ("the number of pending HTLCs", htlc_count, 483),
                ("in_flight_msat", channel["in_flight_msat"], CAP_MSAT),
            )
            if value > limit
        ]


if __name__ == "__main__":
    run_script(check_limits, __doc__)
