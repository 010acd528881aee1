"""Summarize the `attacks.csv` files of `sablewire attacks --probes --policies headroom`, as docs/jamming.md does."""

import argparse
import csv
import re
from collections import Counter
from pathlib import Path
from statistics import mean

MIN_RETENTION = 0.9
# Of the advertised success fees. It includes the usual upfront fee of 1%.
MAX_FEE_RATIO = 1.01 * 1.05
# The cases that are no jam of 483 slots.
OTHER_CASES = re.compile(r"peacetime|\d-slots|-cap|depletion|cheapest|fake-|theft|newcomers|new-rec|outage|with-swaps")
COLUMNS = {
    "good_standing_retention": 100,
    "newcomer_success": 100,
    "long_swap_success": 100,
    "honest_fee_ratio": 100 / 1.01,
    "jam_cost_msat": 0.001,
    "denied_revenue_msat": 0.001,
}

Row = dict[str, str]


def print_share(description: str, rows: list[Row], misses: list[Row]) -> None:
    miss_counts = ", ".join(f"{case} {count}" for case, count in Counter(row["case"] for row in misses).most_common())
    print(f"{description}: {len(rows) - len(misses)} of {len(rows)} runs. Misses: {miss_counts or 'none'}")


def select_rows(rows: list[Row], column: str, limit: float) -> list[Row]:
    """Return the rows whose `column` is below `limit`."""
    return [row for row in rows if row[column] and float(row[column]) < limit]


def print_targets(jams: list[Row]) -> None:
    for is_funded in (False, True):
        rows = [row for row in jams if row["case"].endswith("x") == is_funded and row["good_standing_retention"]]
        description = f"customers keep 90% in {'funded' if is_funded else 'unfunded'} jams"
        print_share(description, rows, select_rows(rows, "good_standing_retention", MIN_RETENTION))
    rows = select_rows(jams, "victim_retention", MIN_RETENTION)
    cheap_rows = [row for row in rows if int(row["jam_cost_msat"]) <= int(row["denied_revenue_msat"])]
    print_share("a jam that takes victims under 90% costs more than it denies", rows, cheap_rows)
    rows = [row for row in jams if row["honest_fee_ratio"]]
    dear_rows = [row for row in rows if float(row["honest_fee_ratio"]) > MAX_FEE_RATIO]
    print_share("honest fees rise by at most 5%", rows, dear_rows)
    print(f"mean rise of honest fees: {mean(float(row['honest_fee_ratio']) for row in rows) / 1.01 - 1:.1%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--means", action="store_true", help="also print the means of each case")
    arguments = parser.parse_args()
    rows = [row for path in arguments.files for row in csv.DictReader(path.read_text().splitlines())]
    if arguments.means:
        print("case", *COLUMNS)
        for case in dict.fromkeys(row["case"] for row in rows):
            samples = ([float(row[name]) for row in rows if row["case"] == case and row[name]] for name in COLUMNS)
            scaled_samples = zip(samples, COLUMNS.values(), strict=True)
            print(case, *(f"{mean(values) * scale:.1f}" if values else "-" for values, scale in scaled_samples))
    if jams := [row for row in rows if not OTHER_CASES.search(row["case"])]:
        print_targets(jams)


if __name__ == "__main__":
    main()
