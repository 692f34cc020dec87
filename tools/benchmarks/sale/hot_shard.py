"""Offers one shard 20 times the mean load, first in a hot spot that moves and then steadily."""

import time
from collections.abc import Sequence
from contextlib import ExitStack

from benchmarks.results import (
    Figure,
    Gate,
    Results,
    evaluate_answer_gate,
    evaluate_read_back_gate,
    print_lines,
)
from benchmarks.sale.limits import NodeLimits, limit_node
from benchmarks.sale.options import SaleOptions
from benchmarks.sale.surge import compute_goodput, list_intervals
from harness import JsonObject, LoadGenerator, LocalCluster

_NODE_COUNT = 12
_SHARD_COUNT = 16
_SLOTS_PER_SHARD = 16384 // _SHARD_COUNT
_NODE_LIMITS = NodeLimits(cores=0.5)
# Only the hot shard's data moves, so the other shards have this fraction of it.
_OTHER_SHARD_SIZE_DIVISOR = 50
# Multiples of the mean load. The capacity is that of a closed loop, without a latency gate.
_CAPACITY_FACTOR = 15
_HOT_FACTOR = 20
_EVEN_SECONDS = 30
_HOT_SPOT_SECONDS = 15
_HOT_SPOT_COUNT = 4
_RELIEF_SECONDS = 60
_EVALUATION_SECONDS = 15
_GATES_MS = {"p99_ms": 10, "p999_ms": 50}
_MIN_ANSWERED_FRACTION = 0.99


def _list_data_flags(cluster: LocalCluster, shard_ids: range, shard_size: int) -> list[str]:
    return [
        f"--slots={shard_ids.start * _SLOTS_PER_SHARD}-{shard_ids.stop * _SLOTS_PER_SHARD - 1}",
        f"--data-size={shard_size * len(shard_ids)}",
        "--workload=cart,session",
        f"--model-file={cluster.directory / f'model-{shard_ids.start}'}",
    ]


def _start_load(
    cluster: LocalCluster, data_flags: Sequence[str], rates: Sequence[float]
) -> LoadGenerator:
    """`rates` has one element for each phase."""
    return cluster.start_load(
        *data_flags,
        f"--rate={round(rates[0])}",
        f"--phase-rates={','.join(str(round(rate)) for rate in rates[1:])}",
        "--connections=32",
        "--pipeline=64",
        "--refusal-delay=100ms",
        "--batch-interval=1ms",
        "--timeout=1s",
        "--interval=1s",
        "--duration=1h",
        "--skip-read-back",
    )


def _list_reliefs(cluster: LocalCluster) -> list[JsonObject]:
    operations = cluster.get_status()["operations"]
    return [operation for operation in operations if operation["type"] == "relieve-shard"]


def _get_latency_ms(window: JsonObject, quantile: str) -> float:
    return float(max(window["reads"][quantile], window["writes"][quantile]))


def _run_phase(loads: Sequence[LoadGenerator], seconds: float) -> None:
    for load in loads:
        load.start_phase()
    time.sleep(seconds)


def _evaluate_relief(report: JsonObject, hot_rate: float, reliefs: list[JsonObject]) -> Results:
    """The last two phases of `report` have the steady hot spot."""
    even_phase, *_, hot_phase, last_phase = report["phases"]
    results = Results()
    for quantile, limit_ms in _GATES_MS.items():
        latency_ms = _get_latency_ms(last_phase, quantile)
        results.gates.append(
            Gate(
                f"{quantile} is at most {limit_ms} after {_RELIEF_SECONDS} s",
                0 < latency_ms <= limit_ms,
                f"{latency_ms:.1f}; {_get_latency_ms(even_phase, quantile):.1f} under even load",
            )
        )
    fraction = compute_goodput([last_phase]) / hot_rate
    condition = f"the hot slots' requests are answered after {_RELIEF_SECONDS} s"
    results.gates.append(Gate(condition, fraction >= _MIN_ANSWERED_FRACTION, f"{fraction:.1%}"))
    first_intervals = list_intervals(report, len(report["phases"]) - 2)[5:20]
    results.figures += [
        Figure("hot_rate", hot_rate, "requests/s"),
        Figure("answered_before_relief", 100 * compute_goodput(first_intervals) / hot_rate, "%"),
        Figure("answered_after_relief", 100 * fraction, "%"),
        Figure("median_after_relief", _get_latency_ms(last_phase, "p50_ms"), "ms"),
        Figure("relief_count", len(reliefs), "operations"),
        Figure("moved", sum(relief["bytes_total"] for relief in reliefs) / 1e6, "MB"),
    ]
    for name, field in (("relief_start", "created_at"), ("relief_end", "finished_at")):
        if reliefs and reliefs[0][field]:
            seconds = (reliefs[0][field] - hot_phase["start_unix_ms"]) / 1000
            results.figures.append(Figure(name, seconds, "s"))
    return results


def run_scenario(options: SaleOptions) -> Results:
    node_flags = ("--memory=1GB", "--segment-size=8MiB")
    cluster = LocalCluster(
        options.build, _NODE_COUNT, _SHARD_COUNT, node_flags, 0, options.data_dir
    )
    with ExitStack() as cleanup, cluster:
        other_size = options.shard_size // _OTHER_SHARD_SIZE_DIVISOR
        datasets = [
            _list_data_flags(cluster, range(1), options.shard_size),
            _list_data_flags(cluster, range(1, 2), other_size),
            _list_data_flags(cluster, range(2, _SHARD_COUNT), other_size),
        ]
        # The preload and the measurement of the capacity saturate single shards too.
        cluster.run_admin_command("balancer", "pause")
        for flags in datasets:
            cluster.start_load(*flags, "--duration=0s", "--skip-read-back").wait_for_report()
        for name in cluster.node_names:
            limit_node(cleanup, cluster, name, _NODE_LIMITS)
        closed_loop = ("--connections=32", "--pipeline=32", "--warmup=5s", "--duration=8s")
        report = cluster.start_load(
            *datasets[0], *closed_loop, "--skip-read-back"
        ).wait_for_report()
        mean_rate = compute_goodput([report["total"]]) / _CAPACITY_FACTOR
        hot_rate = _HOT_FACTOR * mean_rate
        print(f"capacity of one shard: {_CAPACITY_FACTOR * mean_rate:.0f} requests/s", flush=True)

        cycle_count = _HOT_SPOT_COUNT // 2
        schedules = [
            [mean_rate, *[hot_rate, mean_rate] * cycle_count, hot_rate, hot_rate],
            [mean_rate, *[mean_rate, hot_rate] * cycle_count, mean_rate, mean_rate],
            [(_SHARD_COUNT - 2) * mean_rate] * (_HOT_SPOT_COUNT + 3),
        ]
        loads = [_start_load(cluster, *pair) for pair in zip(datasets, schedules, strict=True)]
        for load in loads:
            load.wait_for_measurement()
        time.sleep(_EVEN_SECONDS / 2)
        cluster.run_admin_command("balancer", "resume")
        time.sleep(_EVEN_SECONDS / 2)
        for _ in range(_HOT_SPOT_COUNT):
            _run_phase(loads, _HOT_SPOT_SECONDS)
        early_count = len(_list_reliefs(cluster))
        _run_phase(loads, _RELIEF_SECONDS)
        _run_phase(loads, _EVALUATION_SECONDS)
        reports = [load.stop_load(check=False) for load in loads]

        results = _evaluate_relief(reports[0], hot_rate, _list_reliefs(cluster)[early_count:])
        condition = (
            f"an even load, and a hot spot that moves every {_HOT_SPOT_SECONDS} s, move no slot"
        )
        results.gates.append(Gate(condition, early_count == 0, f"{early_count} reliefs"))
        print_lines(results.gates)
        cluster.run_admin_command("balancer", "pause")
        for name in cluster.node_names:
            limit_node(cleanup, cluster, name, NodeLimits())
        for flags in datasets:
            reports.append(cluster.start_load(*flags, "--duration=0s").wait_for_report(check=False))
            results.gates.append(evaluate_read_back_gate(reports[-1]))
        results.gates.append(evaluate_answer_gate(reports))
        results.load_reports += reports
        cluster.check_for_crashes()
    return results
