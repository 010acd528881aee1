"""Honest payments miss their goal under `headroom` in one case of `sablewire attacks` (docs/attacks.md).

Expected: victims keep 90% of their success rate in a jam, and in peacetime the success rate is within 0.5 points of
`--policy none`. A control names a case that meets its goal.
"""

import argparse
import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path


def measure_success_rate(arguments, policy):
    with tempfile.TemporaryDirectory() as output_directory:
        command = [os.environ["SABLEWIRE_BINARY"], "attacks", f"--output-directory={output_directory}", "--threads=1"]
        command += [f"--cases={arguments.case}", f"--topologies={arguments.topology}", f"--seed={arguments.seed}"]
        if subprocess.run([*command, f"--policies={policy}"], check=False).returncode:
            sys.exit(2)
        (row,) = csv.DictReader((Path(output_directory) / "attacks.csv").read_text().splitlines())
    return float(row["group_success"] or row["victim_retention"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case")
    parser.add_argument("--topology", default="hubless")
    parser.add_argument("--seed", type=int, default=1101)
    arguments = parser.parse_args()
    minimum_rate = measure_success_rate(arguments, "none") - 0.005 if arguments.case.startswith("peacetime") else 0.9
    success_rate = measure_success_rate(arguments, "headroom")
    print(f"success_rate={success_rate:.3f}, minimum_rate={minimum_rate:.3f}")
    return int(success_rate < minimum_rate)


sys.exit(main())
