"""Append entries to a record, one JSON object per line."""

import json
import threading
import time
from typing import Any, TextIO

JsonObject = dict[str, Any]


class Recorder:
    def __init__(self, file: TextIO) -> None:
        self._file = file
        self._lock = threading.Lock()
        self._start_time = time.monotonic()

    def get_time(self) -> float:
        """Return the seconds since the start of the record."""
        return time.monotonic() - self._start_time

    def write_entry(self, kind: str, **fields: object) -> None:
        with self._lock:
            self._file.write(json.dumps({"kind": kind, "time": self.get_time(), **fields}) + "\n")
