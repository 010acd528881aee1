"""Apply checks to a record and print their verdicts."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from record import Record

MAX_PRINTED_VIOLATION_COUNT = 8
Check = Callable[[Record], Iterator[str]]


@dataclass(frozen=True)
class CheckSuite:
    checks: dict[str, Check]
    # Counts the events of a completed run on which `checks` depend. Every count must be positive.
    count_events: Callable[[Record], dict[str, int]]

    def get_all_checks(self) -> dict[str, Check]:
        return {**self.checks, "coverage": self.check_coverage}

    def check_coverage(self, record: Record) -> Iterator[str]:
        if record.entries["error"] or not record.entries["end"]:
            yield f"the run did not complete: {[error['message'] for error in record.entries['error']]}"
            return
        for name, count in self.count_events(record).items():
            if count <= 0:
                yield f"the count of {name} is {count}, expected at least 1"

    def check_record(self, record: Record) -> int:
        """Print each check's verdict on `record` and return the exit status."""
        is_complete = bool(record.entries["end"])
        if is_complete:
            for name, count in self.count_events(record).items():
                print(f"{count:7}  {name}")
        exit_status = 0
        for name, find_violations in self.get_all_checks().items():
            if violations := list(find_violations(record)):
                exit_status = 1
                print(f"FAIL  {name}: {len(violations)} violations")
                for violation in violations[:MAX_PRINTED_VIOLATION_COUNT]:
                    print(f"      {violation}")
            else:
                print(f"{'pass' if is_complete else 'incomplete'}  {name}")
        return exit_status
