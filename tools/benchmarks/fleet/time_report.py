"""Shows where the time of each phase went, from the measurements that a step has saved."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from operator import itemgetter

from benchmarks.fleet.measurements import KINDS, Measurements, Span, merge_shard_latencies
from benchmarks.results import compute_quantile
from harness import JsonObject

_FRACTIONS = (0.5, 0.9, 1)
_STAGE_NAMES = ("tick", "load", "execute", "commit")
_LIMIT_NAMES = ("disk", "link")
_SLOWEST_ROW_COUNT = 5

# By counter, its increase per second. A missing counter is 0.
Rates = Mapping[str, float]


def _format_table(titles: Iterable[str], rows: Iterable[Iterable[object]]) -> str:
    def format_cell(cell: object) -> str:
        if not isinstance(cell, float):
            return str(cell)
        return f"{cell:.{0 if abs(cell) >= 100 else 1 if abs(cell) >= 10 else 2}f}"

    header = list(titles)
    lines = (header, ["---"] * len(header), *rows)
    return "".join(f"| {' | '.join(map(format_cell, line))} |\n" for line in lines)


def _compute_quantiles(values: Iterable[float]) -> list[float]:
    counts = Counter(values)
    return [float(compute_quantile(counts, fraction)) for fraction in _FRACTIONS]


def _divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else 0.0


def _compute_mean_ms(rates: Rates, histogram_name: str) -> float:
    return 1000 * _divide(rates[f"{histogram_name}_sum"], rates[f"{histogram_name}_count"])


def _compute_slow_percent(rates: Rates, histogram_name: str) -> float:
    count = rates[f"{histogram_name}_count"]
    return 100 * _divide(count - rates[f"{histogram_name}_bucket"], count)


def compute_stage_ms(rates: Rates, access: str, stage: str) -> float:
    seconds = rates[f"copy_request_stage_seconds_total/{access}/{stage}"]
    return 1000 * _divide(seconds, rates[f"copy_commands_total/{access}"])


_MACHINE_FIGURES: dict[str, Callable[[Rates], float]] = {
    "Node in user mode, cores": lambda rates: rates["cpu_seconds"] - rates["system_seconds"],
    "Node in the kernel, cores": lambda rates: rates["system_seconds"],
    "Rest of the machine, cores": lambda rates: rates["machine_cpu_seconds"] - rates["cpu_seconds"],
    "Stolen, cores": lambda rates: rates["stolen_seconds"],
    "Idle, cores": lambda rates: rates["idle_seconds"],
    "Node's threads that wait for a core": lambda rates: rates["runnable_seconds"],
    "Sent, MB/s": lambda rates: rates["sent_bytes"] / 1e6,
    "Received, MB/s": lambda rates: rates["received_bytes"] / 1e6,
    "TCP retransmissions/s": lambda rates: rates["retransmissions"],
    "Disk busy, %": lambda rates: 100 * rates["disk_busy_seconds"],
    "Disk reads/s": lambda rates: rates["disk_reads"],
    "Disk writes/s": lambda rates: rates["disk_writes"],
    "Disk MB/s": lambda rates: (rates["read_bytes"] + rates["written_bytes"]) / 1e6,
    "Disk read, ms": lambda rates: 1000 * _divide(rates["disk_read_seconds"], rates["disk_reads"]),
    "Log writes/s": lambda rates: rates["log_write_seconds_count"],
    "Log write, ms": lambda rates: _compute_mean_ms(rates, "log_write_seconds"),
    "Log writes over 8 ms, %": lambda rates: _compute_slow_percent(rates, "log_write_seconds"),
    "Log round trip, ms": lambda rates: _compute_mean_ms(rates, "log_round_trip_seconds"),
}


def find_transfer_span(usage: Sequence[tuple[float, Rates]], operation_id: str) -> Span | None:
    """Returns from the last sample without bytes of the operation to its last progress."""
    samples = [(at, values.get(f"move_done_bytes/{operation_id}", 0)) for at, values in usage]
    byte_count = max((count for _, count in samples), default=0)
    if not byte_count:
        return None
    first_index = next(index for index, (_, count) in enumerate(samples) if count)
    end_time = next(at for at, count in samples if count == byte_count)
    return samples[max(0, first_index - 1)][0], end_time


class PhaseTimeReport:
    """The shares cover the phase until 90% of its tasks have ended."""

    def __init__(self, measurements: Measurements, phase_index: int) -> None:
        self._measurements = measurements
        self._phase = measurements.phases[phase_index]
        self._start_time, self._end_time = self._phase["span"]
        self._tasks: list[JsonObject] = self._phase["tasks"]
        end_times = [task["end_time"] for task in self._tasks] or [self._end_time]
        self._span = self._start_time, _compute_quantiles(end_times)[1]
        self._usage = {
            name: measurements.compute_usage_rates(name, self._span)
            for name in (*measurements.servers, *measurements.load_hosts)
        }
        self._windows = [
            (report["host"], report["phases"][phase_index + 1]) for report in measurements.reports
        ]

    def format_tables(self) -> Iterator[str]:
        seconds = (self._end_time - self._start_time, self._span[1] - self._start_time)
        yield "## {}: {:.0f} s, with shares for the first {:.0f} s\n".format(
            self._phase["name"], *seconds
        )
        if self._tasks:
            yield self._format_completion_times()
            yield self._format_tasks()
        yield self._format_machines()
        if self._windows:
            yield self._format_requests()
            yield self._format_shards()

    def _group_tasks(self) -> dict[str, list[JsonObject]]:
        groups = defaultdict(list)
        for task in sorted(self._tasks, key=itemgetter("end_time")):
            groups[task["type"]].append(task)
        return groups

    def _format_completion_times(self) -> str:
        rows = (
            [
                name,
                len(tasks),
                sum(not task["has_ended"] for task in tasks),
                sum(task["byte_count"] for task in tasks) / 1e6,
                *_compute_quantiles(task["end_time"] - self._start_time for task in tasks),
            ]
            for name, tasks in self._group_tasks().items()
        )
        return _format_table(("Tasks", "Count", "Unfinished", "MB", "50%, s", "90%", "All"), rows)

    def _format_tasks(self) -> str:
        """Has the median task of each type, and its last ones."""
        titles = ["Task", "Source", "Target", "MB", "Created, s", "First byte", "Last byte", "End"]
        titles += [
            f"{end} at {name} limit, %" for end in ("Source", "Target") for name in _LIMIT_NAMES
        ]
        titles += ["Stolen at the target, cores"]
        rows = []
        for tasks in self._group_tasks().values():
            indexes = {(len(tasks) - 1) // 2, *range(len(tasks))[-_SLOWEST_ROW_COUNT:]}
            rows += [self._describe_task(tasks[index]) for index in sorted(indexes)]
        return _format_table(titles, rows)

    def _describe_task(self, task: JsonObject) -> list[object]:
        measurements = self._measurements
        source, target = task["source"], task["target"]
        samples = measurements.servers.get(target, {}).get("usage", [])
        span = find_transfer_span(samples, task["id"]) or (task["start_time"], task["end_time"])
        times = (task["start_time"], *span, task["end_time"])
        row = [f"{task['type']} {task['name']}", source, target, task["byte_count"] / 1e6]
        row += [at - self._start_time for at in times]
        for node, direction in ((source, "upload"), (target, "download")):
            rates = measurements.compute_usage_rates(node, span)
            for limit in _LIMIT_NAMES:
                names = (
                    f"background_limited_seconds_total/{work}_{direction}/{limit}"
                    for work in ("move", "repair")
                )
                row.append(100 * max(rates[name] for name in names))
        return [*row, rates["stolen_seconds"]]

    def _format_machines(self) -> str:
        usage = [self._usage[node] for node in self._measurements.servers]
        usage = [rates for rates in usage if rates["idle_seconds"] or rates["cpu_seconds"]]
        if not usage:
            return "The phase is too short for two samples of the machines.\n"
        rows = [
            [title, statistics.fmean(map(compute, usage)), *_compute_quantiles(map(compute, usage))]
            for title, compute in _MACHINE_FIGURES.items()
        ]
        for name, title in (("machine_cpu_seconds", "busy"), ("stolen_seconds", "stolen")):
            values = [self._usage[host][name] for host in self._measurements.load_hosts]
            rows.append(
                [f"Load host {title}, cores", statistics.fmean(values), *_compute_quantiles(values)]
            )
        return _format_table((f"{len(usage)} servers", "Mean", "50%", "90%", "Maximum"), rows)

    def _format_requests(self) -> str:
        """What a client measures beyond the node's stages is its batching and the network."""
        totals: dict[str, float] = defaultdict(float)
        for node in self._measurements.servers:
            rates = self._measurements.compute_usage_rates(node, (self._start_time, self._end_time))
            for name, rate in rates.items():
                totals[name] += rate
        rows = []
        for kind in KINDS:
            histogram: Counter[float] = Counter()
            for _, window in self._windows:
                for _, shard in window["shards"]:
                    histogram.update(dict(shard[kind]["histogram"]))
            mean_ms = _divide(sum(ms * count for ms, count in histogram.items()), histogram.total())
            stages_ms = [compute_stage_ms(totals, kind[:-1], stage) for stage in _STAGE_NAMES]
            rate = float(sum(window[kind]["per_second"] for _, window in self._windows))
            quantiles = (float(compute_quantile(histogram, item)) for item in (0.5, 0.99, 0.999, 1))
            rows.append([kind, rate, *quantiles, mean_ms, mean_ms - sum(stages_ms), *stages_ms])
        titles = ("Per second", "p50, ms", "p99", "p99.9", "Maximum", "Mean", "Client and network")
        return _format_table(("Requests", *titles, *_STAGE_NAMES), rows)

    def _format_shards(self) -> str:
        """Matches the shards to their machines. A group of shards has the median of each column."""
        measurements = self._measurements
        span = self._start_time, self._end_time
        usage = {name: measurements.compute_usage_rates(name, span) for name in self._usage}
        echoes = {
            node: measurements.compute_echo_p99(span, [node]) for node in measurements.servers
        }
        copies = measurements.get_copies(sum(span) / 2)
        shards = merge_shard_latencies(window for _, window in self._windows)
        windows = defaultdict(list)
        for host, window in self._windows:
            for index, shard in window["shards"]:
                windows[index].append((shard["writes"], host))
        rows = []
        for index, shard in sorted(
            shards.items(), key=lambda item: float(item[1]["writes"]["p99_ms"])
        ):
            if not copies[index]:
                continue
            rates = usage[copies[index][0]]
            values = [
                *(shard["writes"][name] for name in ("per_second", "p50_ms", "p99_ms", "p999_ms")),
                max(writes["max_ms"] for writes, _ in windows[index]),
                *(compute_stage_ms(rates, "write", stage) for stage in ("load", "commit")),
                rates["cpu_seconds"],
                rates["stolen_seconds"],
                max((usage[node]["stolen_seconds"] for node in copies[index][1:]), default=0),
                max(usage[host]["stolen_seconds"] for _, host in windows[index]),
                rates["disk_reads"],
                _compute_mean_ms(rates, "log_write_seconds"),
                _compute_mean_ms(rates, "log_round_trip_seconds"),
                echoes[copies[index][0]],
            ]
            name = f"{measurements.shard_ids[index]} on {' '.join(copies[index])}"
            rows.append([name, *map(float, values)])
        half, tail = len(rows) // 2, len(rows) * 9 // 10
        groups = {"Fastest half": rows[:half], "Next 40%": rows[half:tail], "Last 10%": rows[tail:]}
        summaries = [
            [name, *map(statistics.median, list(zip(*group, strict=True))[1:])]
            for name, group in groups.items()
            if group
        ]
        titles = ["Shards", "Writes/s", "p50, ms", "p99", "p99.9", "Maximum", "Primary's load, ms"]
        titles += ["Commit", "Cores", "Stolen", "At a replica", "At a load host", "Disk reads/s"]
        titles += ["Log write, ms", "Log round trip", "Echo p99"]
        return _format_table(titles, [*summaries, *rows[-_SLOWEST_ROW_COUNT:]])


def format_time_report(measurements: Measurements) -> str:
    reports = (PhaseTimeReport(measurements, index) for index in range(len(measurements.phases)))
    return "\n".join(table for report in reports for table in report.format_tables())
