"""A paid payment with a plain lock stays `pending` through the dispute window if its channel's payee is unreachable.

alice - hub - bob. bob accepts the payment, and hub is killed, so it submits no evidence. alice force-closes their
channel, and bob settles. Expected: her payment is `settled` 100 ticks after its expiry at the latest.
--control keeps hub running.
"""

import hashlib
import os

from network import Network, run_scenario, wait_until


def run_close(is_control):
    with Network(["alice", "hub", "bob"]) as network:
        network.start_nodes(*network.nodes)
        scid = network.open_channel("alice", "hub")
        network.open_channel("hub", "bob")
        network.wait_for_channels(*network.nodes)
        preimage = os.urandom(32)
        text, payment_hash = network.create_invoice("bob", 500_000, payment_hash=hashlib.sha256(preimage).hexdigest())
        network.call_api("alice", "payments?wait=false", {"invoice": text, "idempotency_key": "key"})
        wait_until(lambda: network.get_invoice("bob", payment_hash)["status"] == "accepted", 15, "bob accepts")
        expiry_tick = network.get_invoice("bob", payment_hash)["htlc_expiry_tick"] + 40  # The expiry delta of hub.
        if not is_control:
            network.kill_process("hub")
        assert network.call_api("alice", f"channels/{scid}/close", {"force": True})
        network.call_api("bob", f"invoices/{payment_hash}/settle", {"preimage": preimage.hex()})
        wait_until(lambda: network.get_invoice("bob", payment_hash)["status"] == "settled", 60, "bob is paid")
        wait_until(
            lambda: (
                network.call_api("alice", "payments/key")["status"] != "pending"
                or network.get_tick() > expiry_tick + 100
            ),
            200,
            "the payment resolves or expires",
            1,
        )
        status = network.call_api("alice", "payments/key")["status"]
        print(f"tick {network.get_tick()}: the payment with expiry_tick {expiry_tick} is {status}")
        return status != "settled"


run_scenario(run_close)
