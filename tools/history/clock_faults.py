"""How far the injected clock faults allow expiry to deviate from the recorder's clock."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

ONE_MACHINE_TOLERANCE_MS = 1000


class ClockFault(NamedTuple):
    """An interval in the recorder's Unix milliseconds, in which clocks were wrong.

    `tolerance_ms` is ONE_MACHINE_TOLERANCE_MS for one machine, and the size of the jump for all.
    """

    start_ms: int
    end_ms: int
    tolerance_ms: int


def load_clock_faults(path: Path) -> list[ClockFault]:
    return [ClockFault(*map(int, line.split())) for line in path.read_text().splitlines()]


def get_tolerance_ms(faults: Sequence[ClockFault], start_ms: int, end_ms: int) -> int:
    """Returns the largest tolerance of a fault that overlaps the interval, or 0."""
    overlapping = (item for item in faults if item.start_ms <= end_ms and item.end_ms >= start_ms)
    return max((fault.tolerance_ms for fault in overlapping), default=0)
