#!/usr/bin/env python3
"""Shows that the fault campaign catches each bug in mutations.toml.

`build` copies the workspace to target/mutations, plants every bug there behind an environment variable, and builds one
executable. `run` runs the campaign with each bug enabled, and needs only that executable, this script and
mutations.toml. Without a step, it does both. The product's sources never contain a planted bug. Requires Python 3.11.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
WORKSPACE = (DIRECTORY / "../../..").resolve()
COPY = WORKSPACE / "target/mutations"
# Read once: the environment's lock would serialize the campaign's threads.
CONDITION = """({{
    static IS_ACTIVE: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var("MUTATION").is_ok_and(|name| name == "{name}"));
    *IS_ACTIVE
}})"""

Mutations = dict[str, list[dict[str, str]]]


def load_mutations() -> Mutations:
    """Returns the edits of each mutation. One with several edits is an array of tables."""
    entries = tomllib.loads((DIRECTORY / "mutations.toml").read_text())
    return {name: entry if isinstance(entry, list) else [entry] for name, entry in entries.items()}


def plant_mutations(mutations: Mutations) -> None:
    """Replaces each "original" in the copy, ignoring whitespace. In a replacement, ENABLED and ORIGINAL are expanded."""
    shutil.rmtree(COPY / "crates", ignore_errors=True)
    shutil.copytree(WORKSPACE / "crates", COPY / "crates")
    for file_name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy2(WORKSPACE / file_name, COPY)
    errors = []
    for name, edits in mutations.items():
        for edit in edits:
            path = COPY / "crates" / edit["file"]
            pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["original"])))
            text = edit["replacement"].replace("ENABLED", CONDITION.format(name=name))
            text = text.replace("ORIGINAL", edit["original"]).replace("\\", "\\\\")
            source, match_count = re.subn(pattern, text, path.read_text())
            if match_count != 1:
                errors.append(f"mutation {name}: original occurs {match_count} times in {edit['file']}, expected 1")
            path.write_text(source)
    if errors:
        sys.exit("\n".join(errors))


def build_executable(executable: Path) -> None:
    arguments = ["build", "--release", "--target-dir", "target", "-p", "sablewire-sim", "--example", "campaign"]
    subprocess.run([os.environ.get("CARGO", "cargo"), *arguments], cwd=COPY, check=True)
    shutil.copy(COPY / "target/release/examples/campaign", executable)


def find_violation(executable: Path, name: str, first_seed: int, seed_count: int) -> str:
    """Returns the campaign's first violation with mutation `name` enabled, or an empty string."""
    command = [str(executable.resolve()), str(first_seed), str(seed_count)]
    environment = os.environ | {"MUTATION": name}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as run:
        assert run.stdout is not None
        violation = run.stdout.readline()
        run.kill()
    return violation


def run_mutations(executable: Path, names: list[str], seed_count: int) -> None:
    caught_count = 0
    for name in names:
        match = re.match(r"seed (\d+): ([^:]+)", find_violation(executable, name, 0, seed_count))
        if not match:
            result = "NOT CAUGHT"
        elif find_violation(executable, "", int(match[1]), 1):
            result = f"INCONCLUSIVE: seed {match[1]} also fails without the bug"
        else:
            result = f"caught at {match[0]}"
            caught_count += 1
        print(f"{name:<40}", result, flush=True)
    print(f"Caught {caught_count} of {len(names)} bugs, at seeds that pass without them.")
    sys.exit(caught_count < len(names))


def main() -> None:
    mutations = load_mutations()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", nargs="?", choices=["plant", "build", "run"], help="plant only checks that all apply")
    parser.add_argument("--executable", type=Path, default=COPY / "campaign")
    parser.add_argument("--seed-count", type=int, default=100_000)
    parser.add_argument("--only", nargs="+", choices=mutations, metavar="NAME", help="the mutations to run")
    arguments = parser.parse_args()
    if arguments.step != "run":
        plant_mutations(mutations)
    if arguments.step in [None, "build"]:
        build_executable(arguments.executable)
    if arguments.step in [None, "run"]:
        run_mutations(arguments.executable, arguments.only or list(mutations), arguments.seed_count)


if __name__ == "__main__":
    main()
