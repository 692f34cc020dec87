"""Runs the steps of a command line on one load host, in step with the other load hosts."""

import argparse
import re
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from operator import itemgetter
from pathlib import Path

from benchmarks.fleet.barrier import Barrier
from benchmarks.fleet.generators import STEP_TIMEOUT_SECONDS, LocalGenerators
from benchmarks.fleet.layout import Fleet
from benchmarks.fleet.measurements import Measurements, Placement, Span, get_span
from benchmarks.fleet.monitor import Monitor
from benchmarks.fleet.phases import MoveResult, Phase, Task, parse_phase, run_moves
from benchmarks.fleet.report import TrialReport
from benchmarks.results import (
    Figure,
    Gate,
    Results,
    evaluate_answer_gate,
    print_lines,
)
from harness import JsonObject, wait_until

_SIMPLE_STEP_NAMES = ("load", "warm", "closed", "capacity", "read-back")
_IDLE_PROBE_SECONDS = 5
# A VM can pause repeatedly in the 6 s after a generator has freed its copy of the model file.
_RAMP_SECONDS = 10
_HEALTH_TIMEOUT_SECONDS = 600
_BISECTION_STEP_COUNT = 4
_WARM_UP_WINDOW_SECONDS = 20
# The miss rate is level when two consecutive windows lower its minimum by less than this fraction.
# One window is not enough: a compaction or a handover raises the rate for that long.
_LEVEL_MISS_RATE_DECREASE = 0.03
_MAX_WARM_UP_SECONDS = 400
_SCAN_FLAGS = ("--duration=0", "--threads=2")
_LOAD_FLAGS = ("--warmup=0", "--duration=24h", "--skip-read-back")


@dataclass(frozen=True)
class Step:
    """A step that is named by a number is an open-loop trial at that many writes/s per shard."""

    name: str
    phases: tuple[Phase, ...]


def parse_step(text: str) -> Step:
    name, _, phases = text.partition(":")
    if name not in _SIMPLE_STEP_NAMES and not re.fullmatch(r"[1-9]\d*", name):
        names = ", ".join(_SIMPLE_STEP_NAMES)
        raise argparse.ArgumentTypeError(f"{name!r} is neither a write rate nor one of {names}")
    default_phase = f"steady={_MAX_WARM_UP_SECONDS}" if name == "warm" else "steady"
    return Step(name, tuple(map(parse_phase, (phases or default_phase).split(","))))


def _describe_phase(name: str, span: Span, tasks: Sequence[Task]) -> JsonObject:
    return {"name": name, "span": span, "tasks": list(map(vars, tasks))}


def _list_shard_ids(shards: Sequence[JsonObject], placements: Sequence[Placement]) -> list[int]:
    """`shards` are those before the trial. A resize adds the others in the order of their ids."""
    shard_ids = [shard["id"] for shard in sorted(shards, key=itemgetter("slots"))]
    id_count = max(len(primaries) for _, primaries, _, _ in placements)
    return [*shard_ids, *range(max(shard_ids) + 1, id_count)]


class Driver:
    """Only the first load host evaluates the gates. The others return empty Results."""

    def __init__(
        self,
        fleet: Fleet,
        host_index: int,
        generators: LocalGenerators,
        link_limit: int | None,
        resources: ExitStack,
    ) -> None:
        self._fleet = fleet
        self._server_indexes = range(len(fleet.server_hosts))[host_index :: len(fleet.load_hosts)]
        self._generators = generators
        self._link_limit = link_limit
        self._closed_loop_rate: float | None = None
        self._barrier = Barrier(fleet, host_index, resources)

    def run_steps(self, steps: Sequence[Step]) -> bool:
        """Returns whether every gate holds."""
        has_passed = True
        for step in steps:
            match step.name:
                case "load":
                    results = self._load_data()
                case "read-back":
                    results = self._read_back()
                case "warm":
                    results = self._warm_up(step.phases[0].seconds)
                case "closed":
                    results = self._run_trial(0, step.phases)
                case "capacity":
                    results = self._search_capacity(step.phases)
                case _:
                    results = self._run_trial(int(step.name), step.phases)
            has_passed &= results.has_passed
        self._print_lines(f"==> Done: {'every gate holds' if has_passed else 'a gate failed'}")
        return has_passed

    def _print_lines(self, *lines: object) -> None:
        if self._barrier.is_first_host and lines:
            print_lines(lines)

    def _begin_step(self, title: str) -> None:
        self._print_lines(f"==> {time.strftime('%X')} {title}")
        if self._barrier.is_first_host:
            is_healthy = self._fleet.cluster.is_healthy
            wait_until(is_healthy, "the cluster is healthy", _HEALTH_TIMEOUT_SECONDS, interval=1)
        self._barrier.wait_for_all_hosts()

    def _gather_reports(self) -> list[JsonObject]:
        lists = self._barrier.gather_values(self._generators.wait_for_reports())
        return [report for reports in lists for report in reports]

    def _check_answers(self, reports: Sequence[JsonObject]) -> Results:
        gate = evaluate_answer_gate(reports)
        events = ("wrong_answers", "lost_writes", "errors")
        examples = [text for item in reports for name in events for text in item["examples"][name]]
        self._print_lines(gate, *examples[:10])
        return Results([gate], load_reports=list(reports))

    def _scan_data(self, *flags: str) -> Results:
        with ExitStack() as resources:
            self._pause_balancer(resources)
            self._generators.start_processes(resources, *_SCAN_FLAGS, *flags)
            reports = self._gather_reports()
        return self._check_answers(reports)

    def _pause_balancer(self, resources: ExitStack) -> None:
        """In a closed loop, the shards of the fastest or the last generators would count as hot."""
        if self._barrier.is_first_host:
            self._run_balancer_command("pause")
            resources.callback(self._run_balancer_command, "resume")

    def _run_balancer_command(self, action: str) -> None:
        """Version 0.4 has no balancer, and fails the command."""
        arguments = ("balancer", action, "--seed", self._fleet.cluster.seeds)
        self._fleet.build.run_pinkv(*arguments, check=False)

    def _gather_measurements(self, monitor: Monitor) -> Measurements:
        """Returns the samples of all hosts, on the first host."""
        load_host = {self._generators.host_name: monitor.load_host}
        hosts = self._barrier.gather_values((monitor.servers, load_host))
        servers, load_hosts = (
            {name: item for host in hosts for name, item in host[index].items()} for index in (0, 1)
        )
        return Measurements([], servers, monitor.placements, [], load_hosts)

    def _save_measurements(self, measurements: Measurements, name: object) -> Path:
        """Returns the path without its suffix."""
        path = self._fleet.output_directory / f"{time.strftime('%H%M%S')}-{name}"
        measurements.save_file(path.with_suffix(".json.gz"))
        return path

    def _load_data(self) -> Results:
        self._begin_step("Loading the data")
        start_time = time.time()
        with ExitStack() as resources:
            monitor = Monitor(self._fleet, resources)
            monitor.start_probes(self._server_indexes)
            results = self._scan_data("--skip-read-back")
        measurements = self._gather_measurements(monitor)
        if self._barrier.is_first_host:
            tasks = [
                Task("load", item["generator"], item["host"], start_time, item["end_time"], 0)
                for item in results.load_reports
            ]
            phase = _describe_phase("load", (start_time, time.time()), tasks)
            self._save_measurements(replace(measurements, phases=[phase]), "load")
        return results

    def _read_back(self) -> Results:
        self._begin_step("Reading all data back and comparing the copies")
        results = self._scan_data()
        if self._barrier.is_first_host:
            states = [report["read_back"] for report in results.load_reports]
            measurement = f"{states.count('complete')} of {len(states)} generators"
            gate = Gate("all data was read back", set(states) == {"complete"}, measurement)
            self._print_lines(gate)
            arguments = ("verify", "--seed", self._fleet.cluster.seeds)
            run = self._fleet.build.run_pinkv(*arguments, check=False, timeout=STEP_TIMEOUT_SECONDS)
            last_line = (run.stdout + run.stderr).strip().rpartition("\n")[2]
            results.gates += [gate, Gate("pinkv verify passes", run.returncode == 0, last_line)]
            self._print_lines(results.gates[-1])
        return results

    @contextmanager
    def _run_load(self, write_rate: int, phases: Sequence[Phase] = ()) -> Iterator[None]:
        with ExitStack() as resources:
            self._generators.start_processes(
                resources, *_LOAD_FLAGS, write_rate=write_rate, phases=phases
            )
            for process in self._generators.processes:
                process.wait_for_measurement(STEP_TIMEOUT_SECONDS)
            self._barrier.wait_for_all_hosts()
            yield

    def _stop_load(self) -> list[JsonObject]:
        self._barrier.wait_for_all_hosts()
        for process in self._generators.processes:
            process.end_measurement()
        return self._gather_reports()

    def _warm_up(self, max_seconds: int) -> Results:
        self._begin_step("Running a closed loop until the miss rate is level")
        with ExitStack() as resources:
            monitor = Monitor(self._fleet, resources)
            monitor.start_probes(self._server_indexes)
            self._pause_balancer(resources)
            resources.enter_context(self._run_load(0))
            deadline = time.monotonic() + max_seconds
            miss_rates = [float("inf")] * 2
            while True:
                miss_rates.append(self._measure_miss_rate(monitor, deadline))
                level_rate = (1 - _LEVEL_MISS_RATE_DECREASE) * min(miss_rates[:-2])
                is_level = min(miss_rates[-2:]) >= level_rate
                if self._barrier.broadcast_value(is_level or time.monotonic() >= deadline):
                    break
            reports = self._stop_load()
        return self._check_answers(reports)

    def _measure_miss_rate(self, monitor: Monitor, deadline: float) -> float:
        """Returns the disk reads per request in the next window, on the first host."""
        seconds = max(2, min(_WARM_UP_WINDOW_SECONDS, deadline - time.monotonic()))
        start_time, start_count = time.time(), self._generators.count_requests()
        time.sleep(seconds)
        measurements = Measurements([], monitor.servers, [], [])
        span = start_time, time.time()
        read_rates = {
            host: measurements.compute_usage_rates(f"n{index}", span)["disk_reads"]
            for index, host in enumerate(self._fleet.server_hosts)
            if index in self._server_indexes
        }
        request_rate = (self._generators.count_requests() - start_count) / seconds
        rates = self._barrier.gather_values((sum(read_rates.values()), request_rate))
        total_request_rate = sum(requests for _, requests in rates)
        miss_rate = sum(reads for reads, _ in rates) / max(1, total_request_rate)
        self._print_lines(f"  {total_request_rate:.0f} requests/s, {miss_rate:.3f} disk reads each")
        return float(miss_rate)

    def _search_capacity(self, phases: Sequence[Phase]) -> Results:
        """Bisects below the closed-loop rate, which counts if no rate meets the gates."""
        results = self._run_trial(0, phases)
        is_first_host = self._barrier.is_first_host
        closed_loop_rate = self._barrier.broadcast_value(
            round(results.get_value("writes_per_shard")) if is_first_host else 0
        )
        passing_rate, failing_rate = 0, closed_loop_rate
        for _ in range(_BISECTION_STEP_COUNT):
            rate = max(1, (passing_rate + failing_rate) // 2)
            trial = self._run_trial(rate, phases)
            results.gates.append(evaluate_answer_gate(trial.load_reports))
            if self._barrier.broadcast_value(trial.has_passed):
                passing_rate = rate
            else:
                failing_rate = rate
        unit = f"writes/s per shard, {'open' if passing_rate else 'closed'} loop"
        self._print_lines(Figure("capacity", passing_rate or closed_loop_rate, unit))
        return results

    def _run_trial(self, write_rate: int, phases: Sequence[Phase]) -> Results:
        """A closed loop, with a `write_rate` of 0, has no latency gate."""
        fleet, barrier = self._fleet, self._barrier
        self._begin_step(f"Running {write_rate or 'a closed loop of'} writes/s per shard")
        with ExitStack() as resources:
            monitor = Monitor(fleet, resources)
            monitor.start_probes(self._server_indexes)
            idle_span = time.time(), time.time() + _IDLE_PROBE_SECONDS
            time.sleep(_IDLE_PROBE_SECONDS)
            shards = fleet.cluster.get_status()["shards"] if barrier.is_first_host else []
            if barrier.is_first_host:
                monitor.start_status_polling()
            resources.enter_context(self._run_load(write_rate, phases))
            time.sleep(_RAMP_SECONDS)
            moves = [self._run_phase(phase) for phase in phases]
            reports = self._stop_load()
        measurements = self._gather_measurements(monitor)
        if not barrier.is_first_host:
            return Results()

        measurements = replace(
            measurements,
            reports=reports,
            shard_ids=_list_shard_ids(shards, monitor.placements),
            phases=[
                _describe_phase(phase.name, get_span(window), move.tasks if move else [])
                for phase, window, move in zip(phases, reports[0]["phases"][1:], moves, strict=True)
            ],
        )
        path = self._save_measurements(measurements, write_rate or "closed")
        report = TrialReport(
            fleet, measurements, idle_span, self._link_limit, self._closed_loop_rate
        )
        total = Results(load_reports=reports)
        for index, (phase, move) in enumerate(zip(phases, moves, strict=True), start=1):
            results = report.evaluate_phase(index, phase, move)
            gates = results.gates if write_rate else []
            print_lines([*gates, *results.figures])
            total.gates += gates
            total.figures += results.figures
        if not write_rate:
            self._closed_loop_rate = total.get_value("writes_per_shard")
        path.with_suffix(".txt").write_text(report.format_timeline(phases))
        total.gates += self._check_answers(reports).gates
        print_lines([f"  each second: {path.with_suffix('.txt')}"])
        return total

    def _run_phase(self, phase: Phase) -> MoveResult | None:
        self._barrier.wait_for_all_hosts()
        for process in self._generators.processes:
            process.start_phase()
        self._print_lines(f"  {time.strftime('%X')} phase {phase.name} started")
        if not self._barrier.is_first_host:
            return None
        if phase.is_move:
            return run_moves(self._fleet, phase)
        time.sleep(phase.seconds)
        return None
