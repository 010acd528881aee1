"""B2, A7: a payment that was pending at the upgrade stays `pending` past its expiry, although it is registered in time and its invoice is settled.

0.3.0 (OLD_SABLEWIRE_BINARY) accepts a hold, and all processes stop. All but the forwarder start with SABLEWIRE_BINARY. The receiver settles and
registers before its expiry, which docs/protocol.md names as sufficient for `settled`.

--control  runs SABLEWIRE_BINARY from the beginning.
"""

import itertools
import os
import time

from network import Network, run_scenario, wait_until


def run_upgrade(is_control):
    names = ["sender", "forwarder", "receiver"]
    network = Network(names, tick_ms=100)
    new_binary = network.binary
    if not is_control:
        network.binary = os.environ["OLD_SABLEWIRE_BINARY"]
    with network:
        network.start_nodes(*names)
        for name, peer in itertools.pairwise(names):
            network.open_channel(name, peer)
        network.wait_for_channels(*names)
        text, payment_hash = network.create_invoice("receiver", 1_000_000, hold={"duration_ms": 5000, "action": "wait"})
        expiry_tick = network.get_tick() + 200
        network.call_api(
            "sender", "payments?wait=false", {"invoice": text, "idempotency_key": "key", "expiry_tick": expiry_tick}
        )
        wait_until(
            lambda: network.get_invoice("receiver", payment_hash).get("status") == "accepted",
            20,
            "the invoice is accepted",
        )
        for name in names:
            network.call_api(name, "stop", {})
            network.processes.pop(name).wait(30)
        network.stop_process("ledger")
        network.binary = new_binary
        network.start_process("ledger")
        network.start_nodes("sender", "receiver")
        wait_until(
            lambda: network.call_api("receiver", f"invoices/{payment_hash}/settle", {}), 10, "the receiver settles"
        )
        wait_until(
            lambda: network.get_invoice("receiver", payment_hash).get("status") == "settled",
            30,
            "the invoice is settled",
        )
        wait_until(
            lambda: network.get_tick() > expiry_tick + 140, 90, "the first hop has been expired for 100 ticks", 1
        )
        payment = network.call_api("sender", "payments/key")
        print(f"the invoice is settled, and the payment is {payment['status']} with preimage {payment['preimage']}")
        network.start_nodes("forwarder")
        time.sleep(5)
        print("after the forwarder's return:", network.call_api("sender", "payments/key")["status"])
        return payment["status"] != "settled"


run_scenario(run_upgrade)
