"""Upgrade a loaded network from an old binary to a new one, and check that nothing is lost."""

import argparse
import sys
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "promises"))

from runner import parse_binary, parse_output_directory, record_run
from upgrade_checks import UPGRADE_SUITE, load_upgrade_record
from upgrade_phases import SCENARIOS, run_upgrade_phases


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old-binary", type=parse_binary, required=True, help="the released sablewire executable")
    parser.add_argument(
        "--old-format", type=int, choices=(1, 2, 3, 4), default=4, help="the format of --old-binary (default: 4)"
    )
    parser.add_argument("--new-binary", type=parse_binary, required=True, help="the executable that replaces it")
    parser.add_argument("--scenario", choices=SCENARIOS, help="(default: each in turn)")
    parser.add_argument("--seed", type=int, default=1, help="selects the payments and the orders (default: 1)")
    parser.add_argument("--output-directory", type=parse_output_directory, required=True, help="new or empty")
    parser.add_argument("--ledger-replicas", type=int, choices=(1, 3, 5), default=1, help="(default: 1)")
    arguments = parser.parse_args()
    exit_status = 0
    for name in [arguments.scenario] if arguments.scenario else SCENARIOS:
        record_file = record_run(
            arguments.old_binary,
            arguments.output_directory,
            partial(
                run_upgrade_phases,
                seed=arguments.seed,
                old_format=arguments.old_format,
                new_binary=arguments.new_binary,
                scenario=SCENARIOS[name],
            ),
            scenario=name,
            seed=arguments.seed,
            replica_count=arguments.ledger_replicas,
        )
        exit_status |= UPGRADE_SUITE.check_record(load_upgrade_record(record_file))
    return exit_status


if __name__ == "__main__":
    raise SystemExit(main())
