"""A `sablewire relay` that is killed and paused throughout a run."""

import random
import signal
import subprocess
import threading
from collections.abc import Callable, Sequence
from pathlib import Path

MIN_UPTIME_SECONDS, MAX_UPTIME_SECONDS = 2, 12
MAX_FAULT_SECONDS = 3


def run_faulty_relay(
    command: Sequence[str | Path],
    log_path: Path,
    seed: str,
    is_stopping: threading.Event,
    write_entry: Callable[..., None],
) -> None:
    """Run `command` until `is_stopping` is set. The process ends with the calling thread."""
    generator = random.Random(seed)
    with log_path.open("ab") as log_file:
        while not is_stopping.is_set():
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
            while not is_stopping.wait(generator.uniform(MIN_UPTIME_SECONDS, MAX_UPTIME_SECONDS)):
                if process.poll() is not None:
                    return write_entry("error", message=f"the relay exited with status {process.returncode}")
                action = generator.choice(("kill", "pause"))
                write_entry("relay_fault", action=action)
                if action == "kill":
                    break
                process.send_signal(signal.SIGSTOP)
                is_stopping.wait(generator.uniform(0, MAX_FAULT_SECONDS))
                process.send_signal(signal.SIGCONT)
            process.kill()
            process.wait()
            is_stopping.wait(generator.uniform(0, MAX_FAULT_SECONDS))
