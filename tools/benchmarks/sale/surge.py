"""Offers one shard several times its capacity, from clients that time out and reconnect."""

import argparse
import os
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from benchmarks.options import compute_memory_limit
from benchmarks.results import (
    Figure,
    Gate,
    Results,
    evaluate_answer_gate,
    evaluate_memory_gate,
    evaluate_read_back_gate,
    measure_peak_memory,
    print_lines,
)
from benchmarks.sale.limits import NodeLimits, limit_node
from benchmarks.sale.options import SaleOptions
from harness import JsonObject, LocalCluster
from harness.credentials import Credentials

MIN_GOODPUT_FRACTION = 0.9
# The factor of the normal load. A sale of seven times that load is 3.5 times the capacity.
_NORMAL_FACTOR = 0.5
_NORMAL_SECONDS = 5
_MAX_RECOVERY_SECONDS = 2
_CAPACITY_SECONDS = 8
_WARMUP_SECONDS = 15
# Latency is normal while its p99 is within the gate, or within this multiple of the earlier p99.
_LATENCY_GATE_MS = 10
_NORMAL_LATENCY_RATIO = 2

BOTTLENECKS = {
    "disk": NodeLimits(read_iops=500),
    "core": NodeLimits(cores=1),
    "cpu": NodeLimits(cores=0.25),
}


@dataclass(frozen=True)
class ClientKind:
    """The flags of pinkv-bench for the closed loop that measures the capacity, and for a surge."""

    closed_loop_flags: str
    surge_flags: str


# Blocking clients retry a refusal at once, as redis-py does, and the others like ioredis.
CLIENT_KINDS = {
    "serial": ClientKind(
        "--connections=512 --pipeline=1", "--clients=blocking --connections=5000 --pipeline=1"
    ),
    "pipelining": ClientKind(
        "--clients=blocking --connections=64 --pipeline=16",
        "--clients=blocking --connections=3000 --pipeline=16",
    ),
    "multiplexing": ClientKind(
        "--connections=32 --pipeline=32",
        "--clients=multiplexing --connections=32 --refusal-delay=100ms",
    ),
}


def add_flags(parser: argparse.ArgumentParser) -> None:
    add_flag = parser.add_argument
    add_flag("--clients", nargs="+", choices=CLIENT_KINDS, default=list(CLIENT_KINDS), help="kinds")
    add_flag("--factors", nargs="+", type=float, default=[2, 3.5], help="multiples of the capacity")
    add_flag("--bottleneck", choices=BOTTLENECKS, default="disk", help="what limits the nodes")
    add_flag("--tls", action="store_true", help="surge and failover: the clients use TLS")


def compute_goodput(windows: Sequence[JsonObject]) -> float:
    """Returns the requests per second that were answered within their timeout."""
    count = sum(window[kind]["count"] for window in windows for kind in ("reads", "writes"))
    return float(count / sum(window["seconds"] for window in windows))


def list_intervals(report: JsonObject, phase_index: int) -> list[JsonObject]:
    """Returns the intervals of a phase, without those that its start or end has cut short."""
    phase = report["phases"][phase_index]
    end_unix_ms = phase["start_unix_ms"] + 1000 * phase["seconds"]
    return [
        interval
        for interval in report["intervals"]
        if phase["start_unix_ms"] <= interval["start_unix_ms"] < end_unix_ms - 100
        and interval["seconds"] > 0.1
    ]


def _get_p99_ms(window: JsonObject) -> float:
    return float(max(window["reads"]["p99_ms"], window["writes"]["p99_ms"]))


class SaleShard:
    """A shard with its data, whose nodes are limited."""

    def __init__(self, options: SaleOptions, cluster: LocalCluster, cleanup: ExitStack) -> None:
        self.cluster = cluster
        self._options = options
        self._cleanup = cleanup
        self._data_flags = (
            f"--data-size={options.shard_size}",
            "--workload=cart=9,session=9,incr=2",
            "--counters=1000",
            f"--model-file={cluster.directory / 'model'}",
            "--skip-read-back",
        )
        cluster.start_load(*self._data_flags, "--duration=0s").wait_for_report()
        # Fills the caches, which takes minutes under the limits.
        cluster.start_load(*self._data_flags, f"--duration={_WARMUP_SECONDS}s").wait_for_report()
        for name in cluster.node_names:
            self._limit_node(name)

    def restart_node(self, name: str) -> None:
        self.cluster.start_node(name)
        self.cluster.wait_until_healthy()
        self._limit_node(name)

    def get_epoch(self) -> int:
        return int(self.cluster.get_status()["shards"][0]["epoch"])

    def measure_capacity(self, kind: ClientKind) -> float:
        flags = (*kind.closed_loop_flags.split(), "--warmup=4s", f"--duration={_CAPACITY_SECONDS}s")
        report = self.cluster.start_load(*self._data_flags, *flags).wait_for_report()
        return compute_goodput([report["total"]])

    def run_surge(
        self, kind: ClientKind, capacity: float, factor: float, wait_in_surge: Callable[[], None]
    ) -> JsonObject:
        """Phases 0 and 2 of the report have the normal load, and phase 1 the surge."""
        normal_rate = round(_NORMAL_FACTOR * capacity)
        load = self.cluster.start_load(
            *self._data_flags,
            *kind.surge_flags.split(),
            f"--rate={normal_rate}",
            f"--phase-rates={round(factor * capacity)},{normal_rate}",
            "--timeout=1s",
            "--warmup=4s",
            "--interval=500ms",
            "--duration=1h",
        )
        load.wait_for_measurement()
        time.sleep(_NORMAL_SECONDS)
        load.start_phase()
        wait_in_surge()
        load.start_phase()
        time.sleep(_MAX_RECOVERY_SECONDS + _NORMAL_SECONDS)
        return load.stop_load()

    def finish_results(self, results: Results) -> None:
        """Reads all data back without the limits, and adds the gates of the whole run."""
        limit_bytes = compute_memory_limit(self._options, shard_count=1)
        results.gates.append(evaluate_memory_gate(measure_peak_memory(self.cluster), limit_bytes))
        for name in self.cluster.node_names:
            limit_node(self._cleanup, self.cluster, name, NodeLimits(read_iops=0))
        flags = (flag for flag in self._data_flags if flag != "--skip-read-back")
        report = self.cluster.start_load(*flags, "--duration=0s").wait_for_report(check=False)
        results.gates.append(evaluate_answer_gate([*results.load_reports, report]))
        results.gates.append(evaluate_read_back_gate(report))
        self.cluster.check_for_crashes()

    def _limit_node(self, name: str) -> None:
        limit_node(self._cleanup, self.cluster, name, BOTTLENECKS[self._options.bottleneck])


@contextmanager
def start_shard(options: SaleOptions) -> Iterator[SaleShard]:
    node_flags = [f"--memory={compute_memory_limit(options, shard_count=1)}"]
    with ExitStack() as cleanup:
        if options.tls:
            credentials = Credentials(Path(cleanup.enter_context(tempfile.TemporaryDirectory())))
            settings = credentials.get_tls_settings() | {"tls-ports": "client"}
            node_flags += [f"--{name}={value}" for name, value in settings.items()]
            os.environ["PINKV_TLS_CA_FILE"] = str(credentials.ca_file)
            cleanup.callback(os.environ.pop, "PINKV_TLS_CA_FILE")
        cluster = LocalCluster(options.build, 3, 1, node_flags, parent_directory=options.data_dir)
        with cluster:
            yield SaleShard(options, cluster, cleanup)


def _evaluate_recovery_gate(name: str, report: JsonObject) -> Gate:
    start_unix_ms = report["phases"][2]["start_unix_ms"] + 1000 * _MAX_RECOVERY_SECONDS
    intervals = [i for i in list_intervals(report, 2) if i["start_unix_ms"] >= start_unix_ms][:2]
    earlier_p99 = max(map(_get_p99_ms, list_intervals(report, 0)))
    p99 = max(map(_get_p99_ms, intervals))
    failure_count = sum(interval["timeouts"] + interval["refusals"] for interval in intervals)
    return Gate(
        f"{name}: latency is normal {_MAX_RECOVERY_SECONDS} s after the surge",
        p99 <= max(_LATENCY_GATE_MS, _NORMAL_LATENCY_RATIO * earlier_p99) and failure_count == 0,
        f"p99 {p99:.1f} ms, {earlier_p99:.1f} ms before; {failure_count} refusals and timeouts",
    )


def run_scenario(options: SaleOptions) -> Results:
    results = Results()
    with start_shard(options) as shard:
        epoch = shard.get_epoch()
        for kind_name in options.clients:
            kind = CLIENT_KINDS[kind_name]
            for factor in options.factors:
                name = f"{kind_name}_{factor:g}x"
                capacity = shard.measure_capacity(kind)
                report = shard.run_surge(
                    kind, capacity, factor, lambda: time.sleep(options.seconds)
                )
                surge = report["phases"][1]
                fraction = compute_goodput([surge]) / capacity
                gates = [
                    Gate(
                        f"{name}: goodput is {MIN_GOODPUT_FRACTION:.0%} of the capacity",
                        fraction >= MIN_GOODPUT_FRACTION,
                        f"{fraction:.0%} of {capacity:.0f} requests/s",
                    ),
                    _evaluate_recovery_gate(name, report),
                ]
                print_lines(gates)
                results.gates += gates
                results.load_reports.append(report)
                results.figures += [
                    Figure(f"{name}_goodput", 100 * fraction, "%"),
                    Figure(f"{name}_p99", _get_p99_ms(surge), "ms"),
                    Figure(f"{name}_refusals", surge["refusals"] / surge["seconds"], "per s"),
                    Figure(f"{name}_reconnections", surge["lost_connections"], "connections"),
                ]
        election_count = shard.get_epoch() - epoch
        results.gates.append(Gate("no election", election_count == 0, f"{election_count} epochs"))
        shard.finish_results(results)
    return results
