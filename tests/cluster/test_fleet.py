"""bench/fleet runs all of its steps, and its gates fail when they should."""

import math
import subprocess

from benchmarks.fleet.counters import parse_metrics
from benchmarks.fleet.measurements import (
    LatencyLimits,
    Measurements,
    find_recovery_time,
    merge_shard_latencies,
)
from benchmarks.fleet.phases import count_replacement_bytes
from benchmarks.fleet.time_report import compute_stage_ms, find_transfer_span, format_time_report
from harness import REPOSITORY_ROOT


def test_moves_under_the_fleet_load_lose_no_write(build, tmp_path):
    command = [
        REPOSITORY_ROOT / "bench/fleet",
        *("--build-dir", build.directory, "--generator-dir", build.directory),
        *("--servers", ",".join(["127.0.0.1"] * 4), "--shard-size=1MB", "--hot-spots"),
        *("--output-dir", tmp_path, "--node-flags=--threads=2 --segment-size=1MiB --memory=1GiB"),
        *("local", "load", "50:steady=2,replace,migrate,rebalance", "read-back"),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=1200)

    # The latency and bandwidth gates depend on the machine.
    assert result.returncode in (0, 1), result.stdout + result.stderr
    for gate, count in (
        ("every answer is right", 3),
        ("the move ends", 3),
        ("all data was read back", 1),
        ("pinkv verify passes", 1),
    ):
        assert result.stdout.count(f"pass  {gate}") == count, result.stdout + result.stderr
    assert result.stdout.count("the replacement runs at") == 1, result.stdout

    [load_path], [trial_path] = (tmp_path.glob(f"*-{name}.json.gz") for name in ("load", 50))
    assert "| load | 4 | 0 |" in format_time_report(Measurements.load_file(load_path))
    report = format_time_report(Measurements.load_file(trial_path))
    assert "| sync | 4 | 0 |" in report, report
    assert report.count("| Fastest half |") == 4, report


def test_metrics_are_summed_over_shards_and_families():
    text = """
pinkv_copy_commands_total{shard="0",family="hash",access="write"} 30
pinkv_copy_commands_total{shard="1",family="string",access="write"} 10
pinkv_copy_commands_total{shard="1",family="server",access="write"} 5
pinkv_copy_request_stage_seconds_total{shard="0",access="write",stage="commit"} 0.1
pinkv_log_write_seconds_bucket{le="0.004"} 6
pinkv_log_write_seconds_bucket{le="0.008"} 7
"""
    metrics = parse_metrics(text)

    assert compute_stage_ms(metrics, "write", "commit") == 2.5
    assert metrics["log_write_seconds_bucket"] == 7


def test_transfer_span_excludes_the_wait_before_and_after_it():
    usage = [(at, {"move_done_bytes/7": count}) for at, count in enumerate([0, 0, 5, 9, 9, 0])]

    assert find_transfer_span(usage, "7") == (1, 3)
    assert find_transfer_span(usage, "8") is None


def test_replacement_gate_counts_no_concurrent_move():
    operations = [
        {"type": "sync", "target_node": "n3", "bytes_done": 1},
        {"type": "sync", "target_node": "n3", "bytes_done": 2},
        {"type": "sync", "target_node": "n1", "bytes_done": 4},
        {"type": "migration", "target_node": "n3", "bytes_done": 8},
    ]
    assert count_replacement_bytes(operations, "n3") == 3


def make_traffic(count=1000, p99_ms=5, histogram=()):
    latency = {"count": count, "per_second": count, "histogram": histogram}
    return {kind: latency | {"p99_ms": p99_ms, "p999_ms": p99_ms} for kind in ("reads", "writes")}


def test_percentiles_cover_all_generators_of_a_shard():
    windows = [
        {"shards": [(3, make_traffic(995, histogram=[[1, 600], [2, 395]]))]},
        {"shards": [(3, make_traffic(5, histogram=[[2, 1], [70, 4]]))]},
    ]
    [(index, shard)] = merge_shard_latencies(windows).items()

    assert index == 3
    assert shard["writes"] == {"per_second": 1000, "p50_ms": 1, "p99_ms": 2, "p999_ms": 70}
    assert LatencyLimits(10, 50).compute_ratio(shard) > 1


def test_recovery_requires_five_seconds_without_a_slow_or_silent_shard():
    def list_shards(second):
        other_shards = [] if second == 2 else [(1, make_traffic(p99_ms=11 if second == 6 else 5))]
        return [(0, make_traffic()), *other_shards]

    intervals = [
        {"start_unix_ms": 1000 * second, "seconds": 1, "shards": list_shards(second)}
        for second in range(20)
    ]
    report = {"total": {"shards": list_shards(0)}, "intervals": intervals}
    violations = Measurements([report], {}, [], []).list_violations(LatencyLimits(10, 50), (0, 20))

    assert violations == [(2, 3), (6, 7)]
    assert find_recovery_time(violations, (2, 20)) == 7
    assert find_recovery_time(violations, (2, 11)) == math.inf


def test_outage_is_found_also_at_the_start_of_a_phase():
    def make_echoes(*spans):
        return {"echoes": [(time, 1) for start, end in spans for time in range(start, end)]}

    servers = {"n0": make_echoes((0, 60)), "n1": make_echoes((0, 10), (30, 60))}
    measurements = Measurements([], servers, [], [])

    assert measurements.find_outage((5, 59)) == ("n1", (9, 30))
    assert measurements.find_outage((10, 59)) == ("n1", (10, 30))
    assert measurements.find_outage((30, 59)) is None
