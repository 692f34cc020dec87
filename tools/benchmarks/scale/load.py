"""The load of one generator among many, and the sum of their reports."""

import math
from collections.abc import Sequence

from benchmarks.results import Figure, Gate, Results, evaluate_answer_gate
from harness import JsonObject
from harness.resp import SLOT_COUNT


def build_load_flags(index: int, generator_count: int) -> list[str]:
    """Each generator writes and checks its own keys, in its own share of the slots."""
    first, end = (SLOT_COUNT * bound // generator_count for bound in (index, index + 1))
    return [
        "--workload=set",
        "--value-size=256",
        f"--slots={first}-{end - 1}",
        f"--key-prefix=scale{index}",
        f"--random-seed={index + 1}",
    ]


def _get_span(window: JsonObject) -> tuple[float, float]:
    start_time = window["start_unix_ms"] / 1000
    return start_time, start_time + window["seconds"]


def _count_writes(intervals: Sequence[JsonObject], second: int) -> float:
    """Each interval contributes in proportion to its overlap with that Unix second."""
    write_count = 0.0
    for interval in intervals:
        start_time, end_time = _get_span(interval)
        overlap = min(end_time, second + 1) - max(start_time, second)
        write_count += max(overlap, 0) * interval["writes"]["per_second"]
    return write_count


def summarize_reports(reports: Sequence[JsonObject], prefix: str = "load") -> Results:
    """Throughput counts only the seconds in which all generators ran. Latency is the worst's."""
    totals = [report["total"] for report in reports]
    start_times, end_times = zip(*map(_get_span, totals), strict=True)
    seconds = range(math.ceil(max(start_times)), math.floor(min(end_times)))
    if not seconds:
        raise RuntimeError(f"the {len(reports)} load reports have no second in common")
    intervals = [interval for report in reports for interval in report["intervals"]]
    rates = [_count_writes(intervals, second) for second in seconds]
    figures = [
        Figure(f"{prefix}_common_time", len(seconds), "s"),
        Figure(f"{prefix}_writes", sum(rates) / len(rates), "writes/s"),
        Figure(f"{prefix}_slowest_second", min(rates), "writes/s"),
    ]
    for name in ("p50", "p99", "p999"):
        latency = max(total["writes"][f"{name}_ms"] for total in totals)
        figures.append(Figure(f"{prefix}_write_{name}", latency, "ms"))
    stall = max(total["longest_stall_ms"] for total in totals)
    figures.append(Figure(f"{prefix}_longest_stall", stall, "ms"))
    for name in ("errors", "timeouts", "unknown_outcomes"):
        count = sum(report[name] for report in reports)
        figures.append(Figure(f"{prefix}_{name}", count, "requests"))
    complete_count = sum(report["read_back"] == "complete" for report in reports)
    measurement = f"{complete_count} of {len(reports)} generators"
    read_back_gate = Gate("all data was read back", complete_count == len(reports), measurement)
    return Results([evaluate_answer_gate(reports), read_back_gate], figures)
