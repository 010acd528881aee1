"""Record local networks under load, jams and faults, then check the records against each promise."""

import argparse
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from availability_phases import AVAILABILITY_PHASES, LONG_DISPUTE_WINDOW_TICKS, run_availability_phases
from check import SUITES
from outage_phases import SHORT_DISPUTE_WINDOW_TICKS, run_outage_phases
from ownership_phases import MAX_STALL_TICKS, OWNERSHIP_PHASES, run_ownership_phases
from part_phases import MAX_HTLC_MSAT, run_part_phases
from phases import run_phases
from record import Record
from refill_phases import run_refill_phases
from runner import parse_binary, parse_output_directory, record_run
from splice_phases import run_splice_phases
from standby_phases import FAILURE_TIMEOUT_MS, STANDBY_PHASES, run_standby_phases
from topology import DISPUTE_WINDOW_TICKS


@dataclass(frozen=True)
class Scenario:
    run_phases: Callable[..., None]
    dispute_window_ticks: int = DISPUTE_WINDOW_TICKS
    selectable_phases: tuple[str, ...] = ()
    has_peer_relays: bool = False
    supports_host_daemon: bool = True
    node_settings: dict[str, object] = field(default_factory=dict)


SCENARIOS = {
    "faults": Scenario(run_phases),
    "outages": Scenario(run_outage_phases, SHORT_DISPUTE_WINDOW_TICKS),
    "ownership": Scenario(
        run_ownership_phases,
        selectable_phases=tuple(OWNERSHIP_PHASES),
        has_peer_relays=True,
        supports_host_daemon=False,  # A copy of a running node's directory lacks the records in the daemon's log.
        node_settings={"switch.max_stall_ticks": MAX_STALL_TICKS},
    ),
    "availability": Scenario(run_availability_phases, LONG_DISPUTE_WINDOW_TICKS, tuple(AVAILABILITY_PHASES)),
    "standby": Scenario(
        run_standby_phases,
        selectable_phases=tuple(STANDBY_PHASES),
        node_settings={"standby.failure_timeout_ms": FAILURE_TIMEOUT_MS},
    ),
    "parts": Scenario(run_part_phases, node_settings={"switch.default_policy.max_htlc_msat": MAX_HTLC_MSAT}),
    "splices": Scenario(run_splice_phases, node_settings={"standby.failure_timeout_ms": FAILURE_TIMEOUT_MS}),
    "refills": Scenario(run_refill_phases, node_settings={"switch.liquidity.automatic_rebalance": True}),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=parse_binary, required=True, help="the sablewire executable")
    parser.add_argument("--scenario", choices=SCENARIOS, help="(default: each in turn)")
    parser.add_argument("--phase", action="append", default=[], help="only these phases of --scenario (repeatable)")
    parser.add_argument("--seed", type=int, default=1, help="selects the payments and faults (default: 1)")
    parser.add_argument("--duration", type=float, default=20, help="seconds of load under faults (default: 20)")
    parser.add_argument("--output-directory", type=parse_output_directory, required=True, help="new or empty")
    parser.add_argument("--policy", default="headroom", help="the honest nodes' admission policy (default: headroom)")
    parser.add_argument("--ledger-replicas", type=int, choices=(1, 3, 5), default=1, help="(default: 1)")
    parser.add_argument("--host-daemon", action="store_true", help="run the nodes under a host daemon")
    parser.add_argument("--trunks", action="store_true", help="as --host-daemon, with three daemons and their trunks")
    parser.add_argument("--relay", action="store_true", help="reach the ledger through a relay that fails repeatedly")
    parser.add_argument("--hostile-relay", action="store_true", help="as --relay, which also tampers with the bytes")
    arguments = parser.parse_args()
    arguments.host_daemon |= arguments.trunks
    if not 0 < arguments.duration <= 3600:
        parser.error(f"--duration {arguments.duration} is outside 0 to 3600")
    selectable_phases = SCENARIOS[arguments.scenario].selectable_phases if arguments.scenario else ()
    for phase in set(arguments.phase) - set(selectable_phases):
        parser.error(f"--phase {phase} is not among those of --scenario {arguments.scenario}: {selectable_phases}")
    names = [name for name, scenario in SCENARIOS.items() if scenario.supports_host_daemon or not arguments.host_daemon]
    if arguments.scenario and arguments.scenario not in names:
        parser.error(f"--scenario {arguments.scenario} does not support --host-daemon")
    exit_status = 0
    for name in [arguments.scenario] if arguments.scenario else names:
        scenario = SCENARIOS[name]
        options = {"phase_names": arguments.phase} if arguments.phase else {}
        record_file = record_run(
            arguments.binary,
            arguments.output_directory,
            partial(scenario.run_phases, seed=arguments.seed, duration_seconds=arguments.duration, **options),
            scenario=name,
            seed=arguments.seed,
            replica_count=arguments.ledger_replicas,
            policy=arguments.policy,
            dispute_window_ticks=scenario.dispute_window_ticks,
            has_peer_relays=scenario.has_peer_relays,
            has_host_daemon=arguments.host_daemon,
            has_trunks=arguments.trunks,
            has_ledger_relay=arguments.relay or arguments.hostile_relay,
            is_relay_hostile=arguments.hostile_relay,
            node_settings=scenario.node_settings,
        )
        exit_status |= SUITES[name].check_record(Record(record_file))
    return exit_status


if __name__ == "__main__":
    raise SystemExit(main())
