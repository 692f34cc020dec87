"""Kills a shard's primary at the peak of a surge."""

import math
import time
from functools import partial

from benchmarks.results import Figure, Gate, Results, print_lines
from benchmarks.sale.options import SaleOptions
from benchmarks.sale.surge import (
    CLIENT_KINDS,
    MIN_GOODPUT_FRACTION,
    SaleShard,
    compute_goodput,
    list_intervals,
    start_shard,
)
from harness import JsonObject

_MAX_RECOVERY_SECONDS = 5
# Goodput is back at the start of the first series of so many intervals that reaches the target.
_INTERVALS_PER_SERIES = 4


def _kill_during_surge(shard: SaleShard, node: str, seconds: int, kill_times: list[float]) -> None:
    time.sleep(seconds / 2)
    kill_times.append(time.time())
    shard.cluster.kill_node(node)
    time.sleep(seconds)


def _measure_recovery_seconds(report: JsonObject, kill_time: float, min_goodput: float) -> float:
    intervals = [i for i in list_intervals(report, 1) if i["start_unix_ms"] >= 1000 * kill_time]
    for index in range(len(intervals) - _INTERVALS_PER_SERIES + 1):
        if compute_goodput(intervals[index : index + _INTERVALS_PER_SERIES]) >= min_goodput:
            return float(intervals[index]["start_unix_ms"] / 1000 - kill_time)
    return math.inf


def run_scenario(options: SaleOptions) -> Results:
    """The target refers to the capacity of the two remaining nodes, measured afterwards."""
    results = Results()
    with start_shard(options) as shard:
        for name in options.clients:
            kind = CLIENT_KINDS[name]
            capacity = shard.measure_capacity(kind)
            node = shard.cluster.get_primary(0)["node"]
            kill_times: list[float] = []
            kill = partial(_kill_during_surge, shard, node, options.seconds, kill_times)
            report = shard.run_surge(kind, capacity, max(options.factors), kill)
            remaining_capacity = shard.measure_capacity(kind)
            shard.restart_node(node)
            min_goodput = MIN_GOODPUT_FRACTION * remaining_capacity
            seconds = _measure_recovery_seconds(report, kill_times[0], min_goodput)
            gate = Gate(
                f"{name}: goodput is back {_MAX_RECOVERY_SECONDS} s after the primary's death",
                seconds <= _MAX_RECOVERY_SECONDS,
                f"{seconds:.1f} s; capacity {capacity:.0f}, then {remaining_capacity:.0f}/s",
            )
            print_lines([gate])
            results.gates.append(gate)
            results.figures.append(Figure(f"{name}_recovery", seconds, "s"))
            results.load_reports.append(report)
        shard.finish_results(results)
    return results
