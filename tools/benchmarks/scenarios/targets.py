"""The figures and targets that several scenarios share."""

from collections.abc import Iterator

from benchmarks.options import MIB
from benchmarks.results import Figure, Gate, list_window_figures
from benchmarks.scenarios.driver import Driver
from harness import JsonObject

Findings = Iterator[Figure | Gate]

_MAX_P99_RATIO = 1.25


def require_at_most(name: str, value: float, limit: float, unit: str) -> Gate:
    return Gate(f"{name} is at most {limit:g} {unit}", value <= limit, f"{value:.3f} {unit}")


def describe_phases(driver: Driver, phases: dict[str, JsonObject]) -> Findings:
    for name, window in phases.items():
        if name != "after":
            yield from list_window_figures(name, window)
            yield Figure(f"{name}_write_p50", window["writes"]["p50_ms"], "ms")
            yield Figure(f"{name}_peak_memory", driver.hosts.find_peak_memory(window) / MIB, "MiB")


def compare_p99(phases: dict[str, JsonObject], name: str, baseline: str = "steady") -> Findings:
    for kind in ("writes", "reads"):
        if phases[baseline][kind]["count"]:
            ratio = phases[name][kind]["p99_ms"] / phases[baseline][kind]["p99_ms"]
            yield require_at_most(f"{name} p99 of {kind}", ratio, _MAX_P99_RATIO, f"x {baseline}")


def compute_sent_ratio(driver: Driver, file_bytes: int) -> float:
    """Both sides log every attempt, except a side that is killed."""
    patterns = (r"an upload sent (\d+) bytes", r"downloaded (\d+) bytes")
    sent_bytes = max(sum(driver.find_logged_numbers(pattern)) for pattern in patterns)
    if sent_bytes < file_bytes:
        raise RuntimeError(f"the logs account for only {sent_bytes} of {file_bytes} bytes")
    return sent_bytes / file_bytes
