"""Swaps whose responder is unavailable across both expiries, and whose counterparties choose the delta and the lock."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

from client import Client
from faults import Fault, end_fault, start_fault
from ownership_faults import cut_link
from ownership_payments import Swap, start_swap
from phases import is_route_usable
from topology import EXPIRY_DELTA_TICKS, HUBS, LEDGER, LONG_EXPIRY_TICKS

INITIATOR = "alice"
RESPONDERS = ("carol", "dave", "sink")
# The return route then exceeds the margin of each swap, but fits into its incoming leg.
LARGE_DELTA_TICKS = 40
# A node fetches the changes of the graph with each heartbeat.
HEARTBEAT_SECONDS = 4.5


def set_expiry_delta(client: Client, delta_ticks: int) -> None:
    client.fetch_json("hub2", "/v1/chanpolicy", {"cltv_expiry_delta": delta_ticks})
    time.sleep(HEARTBEAT_SECONDS)


def start_swaps(client: Client, generator: random.Random, expected_status: str) -> list[Swap]:
    """Send the first leg of one swap for each responder and lock kind."""
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(
                start_swap, client, INITIATOR, responder, random.Random(generator.random()), requests_attempt_lock=flag
            )
            for responder in RESPONDERS
            for flag in (False, True)
        ]
    swaps = [future.result() for future in futures]
    for swap in swaps:
        swap.first.expect_status(expected_status)
        swap.second.expect_status(expected_status)
    return swaps


def send_second_legs(swaps: list[Swap]) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(Swap.send_second_leg, swaps))


def run_swap_outage_phase(client: Client, generator: random.Random, _duration_seconds: float) -> None:
    """Kill one responder, pause one and cut one off from the ledger, from before the reveal until after both expiries."""
    for responder in RESPONDERS:
        client.wait_until(partial(is_route_usable, client, responder, INITIATOR), f"a route from {responder}")
        client.wait_until(partial(is_route_usable, client, INITIATOR, responder), f"a route to {responder}")
    swaps = start_swaps(client, generator, "failed")
    set_expiry_delta(client, LONG_EXPIRY_TICKS)
    send_second_legs(swaps)
    for swap in swaps:
        swap.reveal_preimage()
        swap.first.cancel_invoice()
    set_expiry_delta(client, LARGE_DELTA_TICKS)
    swaps = start_swaps(client, generator, "settled")
    send_second_legs(swaps)
    killed_node, paused_node, isolated_node = generator.sample(RESPONDERS, len(RESPONDERS))
    with ExitStack() as outages:
        outages.enter_context(cut_link(client, isolated_node, LEDGER, "reset"))
        for fault in (Fault("kill", killed_node), Fault("pause", paused_node)):
            start_fault(client, fault)
            outages.callback(end_fault, client, fault)
        for swap in swaps:
            swap.reveal_preimage()
        client.wait_for_tick(swaps[-1].first.request["expiry_tick"] + EXPIRY_DELTA_TICKS * len(HUBS))
    set_expiry_delta(client, EXPIRY_DELTA_TICKS)
