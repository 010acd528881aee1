#!/usr/bin/env python3
"""Runs the cases of cases.csv against SABLEWIRE_BINARY.

Every case is expected to fail. The exit status is 0 only if each selected case shows its bug, or, with --control,
only if each is clean.
"""

import argparse
import csv
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 500
VERDICTS = {0: "clean", 1: "bug"}


def run_case(case: dict[str, str], is_control: bool, log_directory: Path | None) -> bool:
    """Prints the verdict of `case`, and returns whether it is the expected one."""
    command = (case["control_command"] or f"{case['command']} --control") if is_control else case["command"]
    script, *arguments = command.split()
    start = time.monotonic()
    result = subprocess.run(
        ["timeout", str(TIMEOUT_SECONDS), sys.executable, "-B", str(DIRECTORY / script), *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        check=False,
    )
    # An uncaught exception also exits with 1, and shows nothing about the product.
    has_exception = result.returncode != 0 and "Traceback (most recent" in result.stdout
    verdict = "error" if has_exception else VERDICTS.get(result.returncode, "error")
    is_expected = verdict == ("clean" if is_control else "bug")
    if log_directory:
        (log_directory / f"{case['id']} {command}.log".replace("/", "-").replace(" ", "_")).write_text(result.stdout)
    label = "expected" if is_expected else "UNEXPECTED"
    print(f"{label:10} {verdict:5} {case['id']:4} {time.monotonic() - start:4.0f} s  {command}", flush=True)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", help="such as K20; the default is every case of cases.csv")
    parser.add_argument("--control", action="store_true", help="omit each trigger, and expect no bug")
    parser.add_argument("--jobs", type=int, default=1, help="the number of concurrent cases")
    parser.add_argument("--log-directory", type=Path, help="write each case's output to this directory")
    arguments = parser.parse_args()
    if "SABLEWIRE_BINARY" not in os.environ:
        parser.error("SABLEWIRE_BINARY is not set")
    os.environ["SABLEWIRE_BINARY"] = os.path.abspath(os.environ["SABLEWIRE_BINARY"])
    with (DIRECTORY / "cases.csv").open(newline="") as file:
        cases = [case for case in csv.DictReader(file) if case["id"] in arguments.ids or not arguments.ids]
    if unknown_ids := set(arguments.ids) - {case["id"] for case in cases}:
        parser.error(f"cases.csv has no case for {', '.join(sorted(unknown_ids))}")
    if arguments.log_directory:
        arguments.log_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda case: run_case(case, arguments.control, arguments.log_directory), cases))
    print(f"{sum(results)} of {len(cases)} cases {'are clean' if arguments.control else 'show their bug'}")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
