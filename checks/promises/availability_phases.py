"""The phases of the scenario `availability`: plain restarts, and outages of the ledger alone."""

import random
import time
from collections.abc import Collection

from client import TIMEOUT_SECONDS, Client
from faults import PROCESS_ACTIONS, Fault, end_fault, start_fault
from load import generate_load
from observer import record_checkpoint
from phases import open_channels
from topology import CHANNELS, HONEST_PAIRS, LEDGER

# Nodes stop using their channels half a window after the last heartbeat.
LONG_DISPUTE_WINDOW_TICKS = 2016
PAYMENTS_PER_SECOND = 10
RESTART_COUNT = 7
RESTART_ACTIONS = ("kill", "stop")
LEDGER_OUTAGE_SECONDS = 15


def measure_restart(client: Client, fault: Fault) -> None:
    """Record the time from the start of the new process until all its channels are active."""
    channel_count = sum(fault.daemon in channel for channel in CHANNELS)
    start_fault(client, fault)
    start_time = time.monotonic()
    end_fault(client, fault)
    while time.monotonic() < start_time + TIMEOUT_SECONDS:
        response = client.send_request(fault.daemon, "/v1/getinfo")
        if response.status == 200 and response.body["active_channel_count"] == channel_count:
            duration_ms = round(1000 * (time.monotonic() - start_time))
            client.recorder.write_entry("restart", action=fault.action, duration_ms=duration_ms)
            return
        time.sleep(0.005)
    raise TimeoutError(f"timeout of {TIMEOUT_SECONDS} s while waiting for the channels of {fault.daemon}")


def run_restart_phase(client: Client, generator: random.Random) -> None:
    with generate_load(client, generator.random(), PAYMENTS_PER_SECOND, ["routed"], HONEST_PAIRS):
        for action in RESTART_ACTIONS * RESTART_COUNT:
            time.sleep(generator.uniform(0.5, 1.5))
            measure_restart(client, Fault(action, "hub2"))


def run_ledger_outage_phase(client: Client, generator: random.Random) -> None:
    for action in PROCESS_ACTIONS:
        # An isolated ledger keeps ticking, and at these short ticks the outage exceeds the wallet's default expiry.
        daemons, payment_class = ([LEDGER], "ordinary") if action == "isolate" else (client.network.replicas, "default")
        with generate_load(client, generator.random(), PAYMENTS_PER_SECOND, [payment_class], HONEST_PAIRS):
            time.sleep(1)
            for daemon in daemons:
                start_fault(client, Fault(action, daemon))
            with client.recorder.record_interval(f"ledger_{action}"):
                time.sleep(LEDGER_OUTAGE_SECONDS)
            for daemon in daemons:
                end_fault(client, Fault(action, daemon))
            time.sleep(6)


AVAILABILITY_PHASES = {"ledger_outages": run_ledger_outage_phase, "restarts": run_restart_phase}


def run_availability_phases(
    client: Client, seed: int, duration_seconds: float, phase_names: Collection[str] = tuple(AVAILABILITY_PHASES)
) -> None:
    """The phases have fixed lengths, so `duration_seconds` has no effect."""
    open_channels(client)
    for name in (name for name in AVAILABILITY_PHASES if name in phase_names):
        with client.recorder.record_interval(name):
            AVAILABILITY_PHASES[name](client, random.Random(f"{seed} {name}"))
        record_checkpoint(client, name)
