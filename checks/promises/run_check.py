"""Record local networks under load, jams and faults, then check the records against each promise."""

import argparse
from functools import partial

from check import SUITES
from outage_phases import SHORT_DISPUTE_WINDOW_TICKS, run_outage_phases
from phases import run_phases
from record import Record
from runner import parse_binary, parse_output_directory, record_run
from topology import DISPUTE_WINDOW_TICKS

SCENARIOS = {"faults": (run_phases, DISPUTE_WINDOW_TICKS), "outages": (run_outage_phases, SHORT_DISPUTE_WINDOW_TICKS)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=parse_binary, required=True, help="the sablewire executable")
    parser.add_argument("--scenario", choices=SCENARIOS, help="(default: each in turn)")
    parser.add_argument("--seed", type=int, default=1, help="selects the payments and faults (default: 1)")
    parser.add_argument("--duration", type=float, default=20, help="seconds of load under faults (default: 20)")
    parser.add_argument("--output-directory", type=parse_output_directory, required=True, help="new or empty")
    parser.add_argument("--policy", default="headroom", help="the honest nodes' admission policy (default: headroom)")
    parser.add_argument("--ledger-replicas", type=int, choices=(1, 3, 5), default=1, help="(default: 1)")
    arguments = parser.parse_args()
    if not 0 < arguments.duration <= 3600:
        parser.error(f"--duration {arguments.duration} is outside 0 to 3600")
    exit_status = 0
    for scenario in [arguments.scenario] if arguments.scenario else SCENARIOS:
        run_scenario, dispute_window_ticks = SCENARIOS[scenario]
        record_file = record_run(
            arguments.binary,
            arguments.output_directory,
            partial(run_scenario, seed=arguments.seed, duration_seconds=arguments.duration),
            scenario=scenario,
            seed=arguments.seed,
            replica_count=arguments.ledger_replicas,
            policy=arguments.policy,
            dispute_window_ticks=dispute_window_ticks,
        )
        exit_status |= SUITES[scenario].check_record(Record(record_file))
    return exit_status


if __name__ == "__main__":
    raise SystemExit(main())
