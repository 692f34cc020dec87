"""Turns a trial's measurements into gates, figures and tables."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence

from benchmarks.fleet.layout import Fleet
from benchmarks.fleet.measurements import (
    KINDS,
    LatencyLimits,
    Measurements,
    Span,
    find_recovery_time,
    get_span,
    merge_shard_latencies,
)
from benchmarks.fleet.phases import MoveResult, Phase
from benchmarks.results import Figure, Gate, Results, evaluate_error_gate, print_lines
from harness import JsonObject

_P99_LIMIT_MS = 10
_P999_LIMIT_MS = 50
_RECOVERY_LIMIT_SECONDS = 5
_EVEN_LOAD_LIMIT_SECONDS = 60
_MOVE_BYTES_PER_SECOND = 150e6
_MOVE_SHARE_OF_SPARE_LINK = 0.8
_MIN_GOODPUT_FRACTION = 0.9
_MAX_TABLE_ROW_COUNT = 12
_COLUMN_WIDTH = 10


def _format_row(cells: Iterable[object]) -> str:
    def format_cell(cell: object) -> str:
        return f"{cell:.{0 if cell >= 100 else 2}f}" if isinstance(cell, float) else str(cell)

    return "".join(format_cell(cell).rjust(_COLUMN_WIDTH) for cell in cells)


class TrialReport:
    """`idle_span` precedes the load. `link_limit` is a throttled server's bytes per second.

    `closed_loop_rate` is the writes/s per shard of an earlier closed loop, if one has run.
    """

    def __init__(
        self,
        fleet: Fleet,
        measurements: Measurements,
        idle_span: Span,
        link_limit: int | None,
        closed_loop_rate: float | None = None,
    ) -> None:
        self._fleet = fleet
        self._measurements = measurements
        self._link_limit = link_limit
        self._closed_loop_rate = closed_loop_rate
        # Each server's best second, so that the pauses of a machine cannot widen the gates.
        seconds = [
            (start, start + 1) for start in range(math.ceil(idle_span[0]), int(idle_span[1]))
        ]
        self._idle_echo_ms = statistics.median_low(
            min(measurements.compute_echo_p99(second, [node]) for second in seconds)
            for node in measurements.servers
        )
        is_remote = set(fleet.server_hosts) != set(fleet.load_hosts)
        allowance_ms = 2 * self._idle_echo_ms if is_remote else 0
        self._limits = LatencyLimits(_P99_LIMIT_MS + allowance_ms, _P999_LIMIT_MS + allowance_ms)
        self._nodes = [f"n{index}" for index in range(len(fleet.server_hosts))]
        self._foreground_link_rate = 0.0

    def evaluate_phase(self, phase_index: int, phase: Phase, move: MoveResult | None) -> Results:
        """Also prints the slowest shards and the nodes that read their disks most."""
        windows = [report["phases"][phase_index] for report in self._measurements.reports]
        start_times, end_times = zip(*map(get_span, windows), strict=True)
        span = max(start_times), min(end_times)
        shards = merge_shard_latencies(windows)
        usage = {node: self._measurements.compute_usage_rates(node, span) for node in self._nodes}
        print_lines([f"--> {phase.name}, {span[1] - span[0]:.0f} s"])
        self._print_tables(shards, usage, span)

        results = Results(figures=self._list_figures(windows, shards, usage, span))
        if "sale" in phase.actions:
            self._add_sale_results(results)
            return results
        if "fault" in phase.actions or "loss" in phase.actions:
            self._add_fault_results(results, span)
            if move:
                self._add_move_results(results, move)
            return results
        results.gates += [self._evaluate_latency_gate(shards), evaluate_error_gate(windows)]
        if move:
            self._add_move_results(results, move)
        else:
            self._foreground_link_rate = max(
                max(rates["sent_bytes"], rates["received_bytes"]) for rates in usage.values()
            )
        return results

    def format_timeline(self, phases: Sequence[Phase]) -> str:
        """Returns a row per second. A shard's p99 is the worst of any generator and kind."""
        measurements = self._measurements
        phase_start_times = [get_span(item)[0] for item in measurements.reports[0]["phases"][1:]]
        write_counts: dict[int, int] = defaultdict(int)
        latencies: dict[int, dict[int, float]] = defaultdict(lambda: defaultdict(float))
        for interval in (item for report in measurements.reports for item in report["intervals"]):
            second = math.floor(sum(get_span(interval)) / 2)
            write_counts[second] += interval["writes"]["count"]
            for index, shard in interval["shards"]:
                p99_values = (shard[kind]["p99_ms"] for kind in KINDS)
                latencies[second][index] = max(latencies[second][index], *p99_values)
        shard_titles = (f"p99 s{shard_id}" for shard_id in measurements.shard_ids)
        node_titles = (f"{node} primaries/cores/reads".rjust(26) for node in self._nodes)
        rows = [_format_row(["unix time", "phase", "writes", *shard_titles, *node_titles])]
        for second in range(math.ceil(phase_start_times[0]), max(write_counts) + 1):
            phase = phases[sum(start_time <= second for start_time in phase_start_times) - 1]
            indexes = range(len(measurements.shard_ids))
            cells: list[object] = [second, phase.actions[0], write_counts[second]]
            cells += (latencies[second].get(index, "-") for index in indexes)
            primaries = measurements.get_primaries(second + 1)
            for node in self._nodes:
                rates = measurements.compute_usage_rates(node, (second - 0.4, second + 1.4))
                load = f"{rates['cpu_seconds']:.2f}/{rates['disk_reads']:4.0f}"
                cells.append(f"{primaries.count(node)}/{load}".rjust(26))
            rows.append(_format_row(cells))
        return "\n".join(rows) + "\n"

    def _print_tables(
        self, shards: dict[int, JsonObject], usage: dict[str, dict[str, float]], span: Span
    ) -> None:
        measurements = self._measurements
        primaries = measurements.get_primaries(span[1])
        titles = ("shard", "primary", "writes/s", "write p50", "p99", "p99.9", "read p99", "p99.9")
        rows = [_format_row(titles)]
        indexes = sorted(shards, key=lambda index: -self._limits.compute_ratio(shards[index]))
        for index in sorted(indexes[:_MAX_TABLE_ROW_COUNT]):
            writes, reads = (shards[index][kind] for kind in KINDS)
            cells = (*writes.values(), reads["p99_ms"], reads["p999_ms"])
            rows.append(_format_row([measurements.shard_ids[index], primaries[index], *cells]))
        titles = ("cores", "stolen", "reads/s", "writes/s", "disk MB/s", "MB/s in", "out", "RSS MB")
        rows.append(_format_row(["node", "primaries", *titles, "echo p99"]))
        nodes = sorted(usage, key=lambda node: -usage[node]["disk_reads"])[:_MAX_TABLE_ROW_COUNT]
        for node in filter(nodes.__contains__, self._nodes):
            rates = usage[node]
            names = ("cpu_seconds", "stolen_seconds", "disk_reads", "disk_writes")
            sizes = (
                rates["read_bytes"] + rates["written_bytes"],
                *(rates[name] for name in ("received_bytes", "sent_bytes", "resident_bytes")),
            )
            cells = (*(rates[name] for name in names), *(size / 1e6 for size in sizes))
            echo_ms = measurements.compute_echo_p99(span, [node])
            rows.append(_format_row([node, primaries.count(node), *cells, echo_ms]))
        print_lines(rows)

    def _list_figures(
        self,
        windows: Sequence[JsonObject],
        shards: dict[int, JsonObject],
        usage: dict[str, dict[str, float]],
        span: Span,
    ) -> list[Figure]:
        write_rate, read_rate = (
            sum(window[kind]["per_second"] for window in windows) for kind in KINDS
        )
        request_rate = max(1, write_rate + read_rate)
        core_count = sum(rates["cpu_seconds"] for rates in usage.values())
        # Nodes on one machine report the same disks.
        machines = dict(zip(self._fleet.server_hosts, usage.values(), strict=True)).values()
        figures = [
            Figure("writes_per_shard", write_rate / self._fleet.shard_count, "writes/s"),
            Figure("server_cpu", core_count, "cores"),
            Figure("writes_per_core", write_rate / core_count if core_count else 0, "writes/s"),
        ]
        for name in ("disk_reads", "disk_writes"):
            operation_rate = sum(rates[name] for rates in machines)
            figures.append(Figure(name, 1000 * operation_rate / request_rate, "per 1000 requests"))
        for kind in KINDS:
            for name in ("p99", "p999"):
                values = sorted(shard[kind][f"{name}_ms"] for shard in shards.values()) or [0]
                figures.append(Figure(f"worst_shard_{kind[:-1]}_{name}", values[-1], "ms"))
                if name == "p99":
                    median = values[len(values) // 2]
                    figures.append(Figure(f"median_shard_{kind[:-1]}_{name}", median, "ms"))
        return [
            *figures,
            Figure("longest_stall", max(window["longest_stall_ms"] for window in windows), "ms"),
            Figure("generator_lag_p99", max(w["generator_lag"]["p99_ms"] for w in windows), "ms"),
            Figure("echo_p99", self._measurements.compute_echo_p99(span), "ms"),
            Figure("idle_echo_p99", self._idle_echo_ms, "ms"),
        ]

    def _evaluate_latency_gate(self, shards: dict[int, JsonObject]) -> Gate:
        limits, shard_count = self._limits, self._fleet.shard_count
        passing_count = sum(limits.compute_ratio(shard) <= 1 for shard in shards.values())
        return Gate(
            f"every shard has a p99 within {limits.p99_ms:.1f} ms "
            f"and a p99.9 within {limits.p999_ms:.1f} ms",
            passing_count == shard_count,
            f"{passing_count} of {shard_count} shards",
        )

    def _add_move_results(self, results: Results, move: MoveResult) -> None:
        results.gates.append(Gate("the move ends", not move.problem, move.problem or "succeeded"))
        results.figures += [
            Figure("move_duration", move.seconds, "s"),
            Figure("move_rate", move.byte_count / move.seconds / 1e6, "MB/s"),
        ]
        # The other moves are too short for a rate: their time includes planning and handoffs.
        if (rate := move.replacement_rate) is not None:
            min_rate = _MOVE_BYTES_PER_SECOND
            if self._link_limit:
                spare_rate = self._link_limit - self._foreground_link_rate
                min_rate = min(min_rate, _MOVE_SHARE_OF_SPARE_LINK * spare_rate)
            condition = f"the replacement runs at {min_rate / 1e6:.0f} MB/s"
            results.gates.append(Gate(condition, rate >= min_rate, f"{rate / 1e6:.0f} MB/s"))

    def _add_sale_results(self, results: Results) -> None:
        if self._closed_loop_rate:
            fraction = results.get_value("writes_per_shard") / self._closed_loop_rate
            condition = f"goodput is {_MIN_GOODPUT_FRACTION:.0%} of the closed loop's"
            holds = fraction >= _MIN_GOODPUT_FRACTION
            results.gates.append(Gate(condition, holds, f"{fraction:.0%}"))

    def _add_fault_results(self, results: Results, span: Span) -> None:
        """A fault that leaves the probe server running starts with the first violation."""
        measurements = self._measurements
        violations = measurements.list_violations(self._limits, span)
        node, outage = measurements.find_outage(span) or ("", next(iter(violations), span))
        later_violations = [item for item in violations if item[1] > outage[0]]
        seconds = find_recovery_time(later_violations, (outage[0], span[1])) - outage[0]
        description = f"{node} for {outage[1] - outage[0]:.1f} s" if node else "no machine"
        results.gates.append(
            Gate(
                f"every shard is within the gates {_RECOVERY_LIMIT_SECONDS} s after the fault",
                seconds <= _RECOVERY_LIMIT_SECONDS,
                f"{seconds:.1f} s; lost {description}",
            )
        )
        late_seconds = {math.floor(sum(item) / 2) for item in later_violations}
        results.figures += [
            Figure("fault_started_at", outage[0], "Unix s"),
            Figure("within_gates_after", seconds, "s"),
            Figure("time_outside_gates", len(late_seconds), "s"),
        ]
        if node and outage[1] < span[1]:
            seconds = measurements.find_even_primaries_time(outage[1]) - outage[1]
            condition = f"primaries are even {_EVEN_LOAD_LIMIT_SECONDS} s after the return"
            holds = seconds <= _EVEN_LOAD_LIMIT_SECONDS
            results.gates.append(Gate(condition, holds, f"{seconds:.1f} s"))
