"""Append entries to a record, one JSON object per line."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, TextIO

JsonObject = dict[str, Any]


class Recorder:
    def __init__(self, file: TextIO) -> None:
        self.last_entry_times: dict[str, float] = {}  # By kind.
        self._file = file
        self._lock = threading.Lock()
        self._start_time = time.monotonic()

    def get_time(self) -> float:
        """Return the seconds since the start of the record."""
        return time.monotonic() - self._start_time

    def write_entry(self, kind: str, **fields: object) -> None:
        with self._lock:
            self.last_entry_times[kind] = entry_time = self.get_time()
            self._file.write(json.dumps({"kind": kind, "time": entry_time, **fields}) + "\n")

    @contextmanager
    def record_interval(self, name: str) -> Iterator[None]:
        start_time = self.get_time()
        print(f"{start_time:5.1f} s  {name}", flush=True)
        yield
        self.write_entry("interval", name=name, start_time=start_time)
