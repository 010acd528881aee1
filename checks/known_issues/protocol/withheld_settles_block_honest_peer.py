"""Senders that withhold 3,072 settles make a node refuse every HTLC from an honest peer in good standing.

customer -> hub -> router -> merchant is the honest path. Sixteen senders pay 1 msat each time over hub -> router ->
sink. They run the unchanged binary behind proxies that stop delivering the hub's messages, so they never see a fulfill
and never settle. One payment in 40, from another sender, settles. The sink has a long `registration_timeout_ms`. The
forwarders charge no base fee, so they do not register.

--default-fees keeps the forwarders' default fees.
--control lets the proxies deliver everything.
"""

import collections
import contextlib
import socket
import sys
import time

from network import Network, Proxy, run_scenario, wait_until

SENDERS = [f"sender{index}" for index in range(16)]
# The hub's price stops each sender at about 210 unsettled payments.
PAYMENT_COUNT = 200


class DroppingProxy(Proxy):
    """Drops the bytes that it reads from the sockets in `stalled_connections`."""

    def relay_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if source not in self.stalled_connections:
                    destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def run_attack(is_control):
    names = ["hub", "router", "customer", "merchant", "sink", "settler"]
    with Network(names + SENDERS, peer_proxy_nodes=["hub", *SENDERS]) as network:
        settings = {name: "peer_timeout_ms = 600000" for name in SENDERS} | {"sink": "registration_timeout_ms = 600000"}
        for name, text in settings.items():
            path = network.directory / name / "node.toml"
            path.write_text(path.read_text().replace("\n[switch]\n", f"\n[switch]\n{text}\n"))
        for proxy in network.peer_proxies.values():
            proxy.__class__ = DroppingProxy
        network.start_nodes(*names)
        for name, peer in [
            ("customer", "hub"),
            ("hub", "router"),
            ("router", "merchant"),
            ("router", "sink"),
            ("settler", "hub"),
        ]:
            network.open_channel(name, peer)
        network.wait_for_channels(*names)
        for name in [] if "--default-fees" in sys.argv else ["hub", "router"]:
            assert network.send_request(name, "chanpolicy", {"base_fee_msat": 0})[0] == 200
        hub_proxy = network.peer_proxies["hub"]
        honest_connections = set(hub_proxy.connections)
        network.start_nodes(*SENDERS)
        for name in SENDERS:
            network.open_channel(name, "hub")
        network.wait_for_channels(*SENDERS)

        def pay_merchant():
            payment = network.call_api(
                "customer", "payments", {"invoice": network.create_invoice("merchant", 10**7)[0]}
            )
            return payment.get("failure_reason") or payment.get("status")

        def get_standing():
            return next(peer for peer in network.call_api("router", "peers") if peer["alias"] == "hub")["reputation"][
                "is_in_good_standing"
            ]

        print(
            "before:",
            collections.Counter(pay_merchant() for _ in range(100)),
            "the hub is in good standing:",
            get_standing(),
        )
        initial_funds = sum(network.get_funds(name) for name in [*SENDERS, "sink", "settler"])
        invoices = {
            name: network.call_api("sink", "invoices/batch", {"requests": [{"amount_msat": 1}] * PAYMENT_COUNT})
            for name in SENDERS
        }
        expiry = network.get_tick() + 2300

        def send_payments(name):
            created = invoices[name]
            for index, item in enumerate(created["items"] if isinstance(created, dict) else created):
                if index % 40 == 0:
                    network.call_api("settler", "payments", {"invoice": network.create_invoice("sink", 1)[0]})
                request = {"invoice": item["invoice"], "expiry_tick": expiry, "endorsed": False}
                network.call_api(name, "payments?wait=false", request)
                time.sleep(0.004)

        if not is_control:
            # A proxy appends each client's socket and then the server's.
            hub_proxy.stalled_connections += [
                server for server in hub_proxy.connections[1::2] if server not in honest_connections
            ]
            for name in SENDERS:
                network.peer_proxies[name].stalled_connections += network.peer_proxies[name].connections[0::2]
        started_at = time.monotonic()
        for name in SENDERS:
            send_payments(name)
        time.sleep(1)
        if not is_control:
            for name in SENDERS:
                network.kill_process(name)
        print(
            f"the senders took {time.monotonic() - started_at:.1f} s. HTLCs at the router:",
            len(network.call_api("router", "htlcs")),
            "the hub is in good standing:",
            get_standing(),
        )
        results = collections.Counter()
        for _ in range(6):
            batch = collections.Counter(pay_merchant() for _ in range(10))
            print(f"{time.monotonic() - started_at:.0f} s:", batch)
            results += batch
            time.sleep(5)
        forwards = [item for item in network.list_items("router", "forwards") if item["refusal"]]
        print(
            "the router's refusals (endorsed, reason):",
            collections.Counter((item["is_endorsed"], str(item["refusal"])[:45]) for item in forwards),
        )
        print(
            "the hub's refusals:",
            collections.Counter(
                str(item["refusal"])[:70] for item in network.list_items("hub", "forwards") if item["refusal"]
            ),
        )
        if not is_control:
            network.start_nodes(*SENDERS)
        wait_until(
            lambda: all(
                network.call_api(name, "getinfo").get("pending_htlc_count") == 0 for name in ["sink", *SENDERS]
            ),
            30,
        )
        print(
            "the attack cost",
            initial_funds - sum(network.get_funds(name) for name in [*SENDERS, "sink", "settler"]),
            "msat. Afterwards:",
            pay_merchant(),
        )
        return results["settled"] < 0.9 * sum(results.values())


run_scenario(run_attack)
