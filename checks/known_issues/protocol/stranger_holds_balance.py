"""A stranger holds over half of a channel's balance, so that its customer uses up the rest early.

customer and stranger - hub - shop. The customer makes 30 payments. The stranger then holds 54% of the hub's balance
towards the shop, and the customer makes 150 more, which the whole balance would cover.
Expected: 90% of those settle. --control omits the hold.
"""

from network import CAPACITY_MSAT, Network, run_scenario, wait_until

AMOUNT_MSAT = CAPACITY_MSAT // 400
PAYMENT_COUNT = 150


def run_jam(is_control):
    with Network(["customer", "stranger", "hub", "shop"], tick_ms=1000) as network:

        def pay_shop():
            request = {"invoice": network.create_invoice("shop", AMOUNT_MSAT)[0]}
            return network.call_api("customer", "payments", request)["status"] == "settled"

        network.start_nodes(*network.nodes)
        network.open_channel("customer", "hub")
        network.open_channel("stranger", "hub")
        scid = network.open_channel("hub", "shop")
        network.wait_for_channels(*network.nodes)
        assert all(pay_shop() for _ in range(30))
        if not is_control:
            held_msat = network.get_channel("hub", scid)["local_balance_msat"] * 54 // 100
            text, payment_hash = network.create_invoice(
                "shop", held_msat, hold={"duration_ms": 200_000, "action": "wait"}
            )
            network.call_api("stranger", "payments?wait=false", {"invoice": text})
            print(
                "the hold is accepted:",
                wait_until(lambda: network.get_invoice("shop", payment_hash)["status"] == "accepted", 10),
            )
        results = []
        while len(results) < PAYMENT_COUNT and results.count(False) <= PAYMENT_COUNT // 10:
            results.append(pay_shop())
        print(f"{results.count(False)} of the first {len(results)} payments failed")
        return results.count(False) > PAYMENT_COUNT // 10


run_scenario(run_jam)
