"""Start a network, run phases on it while samplers observe it, and write the record."""

import argparse
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

from client import Client
from ledger_relay import run_faulty_relay
from network import Network
from observer import follow_events, sample_channels, sample_forwards, sample_ledger
from recorder import Recorder
from topology import DISPUTE_WINDOW_TICKS, HUBS, NODES


def parse_binary(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is not a file")
    return Path(text).resolve()


def parse_output_directory(text: str) -> Path:
    path = Path(text).resolve()
    if path.exists() and (not path.is_dir() or any(path.iterdir())):
        raise argparse.ArgumentTypeError(f"{text} is not an empty directory")
    return path


def run_ledger_relay(client: Client, seed: int) -> None:
    run_faulty_relay(
        client.network.build_ledger_relay_command(),
        client.network.directory / "relay.log",
        f"relay {seed}",
        client.is_stopping,
        client.recorder.write_entry,
    )


def run_with_samplers(client: Client, run_phases: Callable[[Client], None]) -> None:
    samplers = client.samplers
    samplers += [threading.Thread(target=sample_channels, args=(client, node)) for node in NODES]
    samplers += [
        threading.Thread(target=sample_forwards if node in HUBS else follow_events, args=(client, node))
        for node in NODES
    ]
    samplers.append(threading.Thread(target=sample_ledger, args=(client,)))
    for sampler in samplers:
        sampler.start()
    try:
        for name in (*client.network.replicas, *client.network.host_daemons, *NODES):
            client.network.start_daemon(name)
        run_phases(client)
        client.recorder.write_entry("end")
    except (RuntimeError, TimeoutError) as error:
        client.recorder.write_entry("error", message=str(error))
    except (subprocess.CalledProcessError, subprocess.TimeoutExpired) as error:
        client.recorder.write_entry("error", message=f"{error} {error.stderr!r}")
    finally:
        client.is_stopping.set()
        client.network.kill_daemons()
        for sampler in samplers:
            sampler.join()


def record_run(
    binary: Path,
    output_directory: Path,
    run_phases: Callable[[Client], None],
    *,
    scenario: str,
    seed: int,
    replica_count: int,
    policy: str = "headroom",
    dispute_window_ticks: int = DISPUTE_WINDOW_TICKS,
    has_peer_relays: bool = False,
    has_host_daemon: bool = False,
    has_trunks: bool = False,
    has_ledger_relay: bool = False,
    is_relay_hostile: bool = False,
    node_settings: dict[str, object] | None = None,
) -> Path:
    """Run `run_phases` on a new network in `output_directory / scenario`, and return the path of the record."""
    print(f"scenario {scenario}, seed {seed}", flush=True)
    directory = output_directory / scenario
    directory.mkdir(parents=True)
    network = Network(
        binary, directory / "network", replica_count, has_peer_relays, has_host_daemon, has_trunks, has_ledger_relay
    )
    try:
        network.write_configuration(policy, dispute_window_ticks, node_settings or {})
    except subprocess.CalledProcessError as error:
        raise SystemExit(f"{error} {error.stderr}") from error
    record_file = directory / "record.jsonl"
    with record_file.open("w") as file:
        recorder = Recorder(file)
        header = {"scenario": scenario, "seed": seed, "policy": policy, "is_relay_hostile": is_relay_hostile}
        recorder.write_entry("header", **header, node_ids=network.node_ids)
        client = Client(network, recorder)
        if has_ledger_relay:
            client.samplers.append(threading.Thread(target=run_ledger_relay, args=(client, seed)))
        if is_relay_hostile:
            arguments = (f"hostile relay {seed}", client.is_stopping, recorder.write_entry)
            client.samplers.append(threading.Thread(target=network.hostile_relay.tamper_until_stopped, args=arguments))
        run_with_samplers(client, run_phases)
    return record_file
