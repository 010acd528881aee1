#!/usr/bin/env python3
"""Shows that the fault campaign, or the directed test that it names, catches each bug in mutations.toml.

`build` copies the workspace to target/mutations, plants every bug there behind an environment variable, and builds the
campaign and the directed tests. `run` runs them with each bug enabled, and needs only both executables, this script and
mutations.toml. Without a step, it does both. The product's sources never contain a planted bug. Requires Python 3.11.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Generator
from contextlib import closing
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


def get_test_executable(executable: Path) -> Path:
    return executable.with_name(f"{executable.name}-tests")


def build_executable(executable: Path) -> None:
    command = [os.environ.get("CARGO", "cargo"), "build", "--profile", "quick", "--target-dir", "target"]
    command += ["-p", "sablewire-sim", "--example", "campaign", "--test", "sim"]
    command += ["--message-format", "json-render-diagnostics"]
    paths = {"campaign": executable, "sim": get_test_executable(executable)}
    for line in subprocess.check_output(command, cwd=COPY).splitlines():
        if (message := json.loads(line)).get("executable"):
            shutil.copy(message["executable"], paths[message["target"]["name"]])


def list_violations(executable: Path, name: str, first_seed: int, seed_count: int) -> Generator[str, None, None]:
    """Yields the campaign's violations with mutation `name` enabled. Closing the generator ends the campaign."""
    command = [str(executable.resolve()), str(first_seed), str(seed_count)]
    environment = os.environ | {"MUTATION": name}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as run:
        assert run.stdout is not None
        try:
            yield from run.stdout
        finally:
            run.kill()


def run_campaign(executable: Path, name: str, seed_count: int) -> str:
    """A seed that also fails without the bug does not count."""
    with closing(list_violations(executable, name, 0, seed_count)) as violations:
        for violation in violations:
            match = re.match(r"seed (\d+): ([^:]+)", violation)
            if match and not list(list_violations(executable, "", int(match[1]), 1)):
                return f"caught at {match[0]}"
    return "NOT CAUGHT"


def run_test(executable: Path, name: str, test_name: str) -> str:
    command = [str(get_test_executable(executable).resolve()), "--exact", test_name]
    control, mutated = (
        subprocess.run(command, env=os.environ | {"MUTATION": value}, capture_output=True, text=True, check=False)
        for value in ("", name)
    )
    if "ok. 1 passed" not in control.stdout:
        return f"INCONCLUSIVE: {test_name} does not pass without the bug"
    return f"caught by {test_name}" if mutated.returncode else "NOT CAUGHT"


def run_mutations(executable: Path, mutations: Mutations, seed_count: int) -> None:
    caught_count = 0
    for name, edits in mutations.items():
        test_name = edits[0].get("test")
        result = run_test(executable, name, test_name) if test_name else run_campaign(executable, name, seed_count)
        caught_count += result.startswith("caught")
        print(f"{name:<40}", result, flush=True)
    print(f"Caught {caught_count} of {len(mutations)} bugs, by seeds and tests that pass without them.")
    sys.exit(caught_count < len(mutations))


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
        selection = {name: mutations[name] for name in arguments.only or mutations}
        run_mutations(arguments.executable, selection, arguments.seed_count)


if __name__ == "__main__":
    main()
