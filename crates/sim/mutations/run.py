#!/usr/bin/env python3
"""Shows that the fault campaign catches each bug in mutations.toml.

Copies the workspace to target/mutations, plants every bug there behind an environment variable, builds once, and runs
the campaign with each bug enabled. The product's sources never contain a planted bug. Requires Python 3.11.
"""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

WORKSPACE = Path(__file__).resolve().parents[3]
COPY = WORKSPACE / "target/mutations"
# Only stale-node-trusts-registration needs more than 2,000 seeds.
MAX_SEED_COUNT = 100_000


def plant_mutation(name: str, mutation: dict[str, str]) -> None:
    """Replaces mutation["original"], ignoring whitespace. In the replacement, ENABLED and ORIGINAL are expanded."""
    path = COPY / "crates" / mutation["file"]
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", mutation["original"])))
    condition = f'std::env::var("MUTATION").is_ok_and(|name| name == "{name}")'
    replacement = mutation["replacement"].replace("ENABLED", condition).replace("ORIGINAL", mutation["original"])
    source, match_count = re.subn(pattern, lambda _: replacement, path.read_text())
    if match_count != 1:
        sys.exit(f"mutation {name}: original occurs {match_count} times in {mutation['file']}, expected 1")
    path.write_text(source)


def find_violation(name: str, seed_count: int) -> str:
    """Returns the campaign's first violation with mutation `name` enabled, or an empty string."""
    command = [str(COPY / "target/release/examples/campaign"), "0", str(seed_count)]
    environment = os.environ | {"MUTATION": name}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as run:
        assert run.stdout is not None
        violation = run.stdout.readline()
        run.kill()
    return violation


def main() -> None:
    mutations = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    shutil.rmtree(COPY / "crates", ignore_errors=True)
    shutil.copytree(WORKSPACE / "crates", COPY / "crates", copy_function=shutil.copy)
    for file_name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(WORKSPACE / file_name, COPY)
    for name, mutation in mutations.items():
        plant_mutation(name, mutation)
    build_arguments = ["build", "--release", "--target-dir", "target", "-p", "sablewire-sim", "--example", "campaign"]
    subprocess.run([os.environ.get("CARGO", "cargo"), *build_arguments], cwd=COPY, check=True)

    failing_seeds = []
    for name in mutations:
        if match := re.match(r"seed (\d+): ([^:]+)", find_violation(name, MAX_SEED_COUNT)):
            failing_seeds.append(int(match[1]))
        print(f"{name:<36}", f"caught at {match[0]}" if match else "NOT CAUGHT", flush=True)
    if violation := find_violation("", max(failing_seeds, default=0) + 1):
        sys.exit(f"the control without a mutation fails: {violation}")
    print(f"Caught {len(failing_seeds)} of {len(mutations)} bugs. The same seeds pass without them.")
    sys.exit(len(failing_seeds) < len(mutations))


if __name__ == "__main__":
    main()
