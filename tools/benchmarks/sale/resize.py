"""Grows a cluster by a third under load, and shrinks it again."""

import itertools
import time
from collections.abc import Sequence
from contextlib import suppress

from benchmarks.options import MIB
from benchmarks.results import (
    Figure,
    Gate,
    Results,
    add_prefix,
    evaluate_answer_gate,
    evaluate_error_gate,
    evaluate_read_back_gate,
    evaluate_verify_gate,
    list_window_figures,
    print_lines,
)
from benchmarks.sale.options import SaleOptions
from harness import JsonObject, LocalCluster

_NODE_COUNT = 9
_SHARD_COUNT = 12
_NEW_NODE_COUNT = 3
_GROWN_SHARD_COUNT = 16
_COPIES_PER_SHARD = 3
# One disk holds all 48 copies, so they have this fraction of --shard-size.
_SHARD_SIZE_DIVISOR = 20
# `max-transfer-rate` stands for a node's bandwidth. At that rate a shard takes this long.
_SECONDS_PER_SHARD = 20
# Relative to that bandwidth, a shard then gets as many writes as in the user's fleet.
_REQUESTS_PER_SECOND = 3000
_SEGMENTS_PER_SHARD = 32
_MAX_BYTES_RATIO = 1.1
_MIN_BANDWIDTH_FRACTION = 0.7


def _sum_data_bytes(cluster: LocalCluster, nodes: Sequence[str]) -> int:
    """The size of the nodes' data files, without logs. A file may be deleted meanwhile."""
    total_bytes = 0
    for node, extension in itertools.product(nodes, ("values", "range")):
        for path in (cluster.directory / node).glob(f"shard-*/*.{extension}"):
            with suppress(FileNotFoundError):
                total_bytes += path.stat().st_size
    return total_bytes


def _sum_received_bytes(operations: Sequence[JsonObject]) -> int:
    """Every copy of a migration's target receives its bytes."""
    factors = {"migration": _COPIES_PER_SHARD, "sync": 1}
    return sum(item["bytes_done"] * factors.get(item["type"], 0) for item in operations)


def _measure_resize(
    cluster: LocalCluster, new_nodes: Sequence[str], node_rate: int, is_growth: bool
) -> Results:
    # Its checkpoints put all data into files.
    results = Results(gates=[evaluate_verify_gate(cluster)])
    status = cluster.get_status()
    if is_growth:
        name, flags = "growth", [f"--shards={_GROWN_SHARD_COUNT}"]
        new_share = len(new_nodes) / len(cluster.node_names)
        least_bytes = _sum_data_bytes(cluster, cluster.node_names) * new_share
    else:
        name, flags = "shrink", [f"--shards={_SHARD_COUNT}", f"--drain={','.join(new_nodes)}"]
        least_bytes = _sum_data_bytes(cluster, new_nodes)
    earlier_ids = {operation["id"] for operation in status["operations"]}
    start_time = time.monotonic()
    cluster.run_admin_command("resize", *flags, "--wait")
    seconds = time.monotonic() - start_time
    operations = [o for o in cluster.get_status()["operations"] if o["id"] not in earlier_ids]
    received_bytes = _sum_received_bytes(operations)
    # A leaving node sends each byte once, and the receivers relay it to each other.
    link_bytes = received_bytes if is_growth else received_bytes / _COPIES_PER_SHARD
    bytes_ratio = received_bytes / least_bytes
    fraction = link_bytes / (len(new_nodes) * node_rate * seconds)
    results.gates += [
        Gate(
            f"{name}: it moves at most {_MAX_BYTES_RATIO} times the least bytes",
            bytes_ratio <= _MAX_BYTES_RATIO,
            f"{received_bytes / 1e6:.0f} of {least_bytes / 1e6:.0f} MB",
        ),
        Gate(
            f"{name}: it uses {_MIN_BANDWIDTH_FRACTION:.0%} of the changed nodes' bandwidth",
            fraction >= _MIN_BANDWIDTH_FRACTION,
            f"{fraction:.0%} of {node_rate / 1e6:.1f} MB/s for {seconds:.1f} s",
        ),
    ]
    figures = [
        Figure("duration", seconds, "s"),
        Figure("bytes_ratio", bytes_ratio, "x"),
        Figure("bandwidth", 100 * fraction, "%"),
    ]
    results.figures += add_prefix(name, figures)
    print_lines(results.gates)
    return results


def run_scenario(options: SaleOptions) -> Results:
    shard_size = options.shard_size // _SHARD_SIZE_DIVISOR
    node_rate = shard_size // _SECONDS_PER_SHARD
    node_flags = (
        "--memory=1GB",
        f"--max-transfer-rate={node_rate}",
        f"--segment-size={max(1, shard_size // _SEGMENTS_PER_SHARD // MIB)}MiB",
    )
    results = Results()
    with LocalCluster(
        options.build, _NODE_COUNT, _SHARD_COUNT, node_flags, _NEW_NODE_COUNT, options.data_dir
    ) as cluster:
        load = cluster.start_load(
            f"--data-size={_SHARD_COUNT * shard_size}",
            "--workload=cart,session",
            f"--rate={_REQUESTS_PER_SECOND}",
            "--duration=24h",
        )
        load.wait_for_measurement()
        new_nodes = [cluster.add_node() for _ in range(_NEW_NODE_COUNT)]
        for is_growth in (True, False):
            load.start_phase()
            step = _measure_resize(cluster, new_nodes, node_rate, is_growth)
            results.gates += step.gates
            results.figures += step.figures
        report = load.stop_load(check=False)
        for name, phase in zip(("growth", "shrink"), report["phases"][1:], strict=True):
            results.figures += list_window_figures(name, phase)
        results.load_reports.append(report)
        results.gates += [
            evaluate_error_gate(report["phases"]),
            evaluate_answer_gate([report]),
            evaluate_read_back_gate(report),
            evaluate_verify_gate(cluster),
        ]
        cluster.check_for_crashes()
    return results
