"""Runs moves under load on any product, and finds its best rate within the gates."""

import math
import time
from collections.abc import Mapping, Sequence
from typing import Protocol

from benchmarks import results
from benchmarks.moves import POLL_INTERVAL_SECONDS
from benchmarks.options import Options
from benchmarks.results import Figure, Gate, Results, print_lines
from harness import JsonObject, LoadGenerator, wait_until
from harness.process import read_cpu_seconds

# With one shard, all CPU time of the servers belongs to the moving shard.
SHARD_COUNT = 1
SYNC_ROLES = ("primary", "first_replica", "second_replica", "receiver")
STEP_TIMEOUT_SECONDS = 3600
MIN_RATE = 2_500
LATENCY_LIMITS = (("p99", "p99_ms", 10), ("p99.9", "p999_ms", 50))
# A move that takes this multiple of the time for --shard-size has failed its gate, and may never
# catch up. Its files are less than twice --shard-size, unless the leaderboard dominates.
OVERLOAD_DURATION_RATIO = 4
BISECTION_STEP_COUNT = 2
# A trial repeats its move until compaction has run during one, but at most this often.
MAX_MOVES_PER_TRIAL = 6
# On loopback, a server's send would otherwise pay for waking the generator's thread each time.
OPEN_LOOP_FLAGS = ("--warmup=3s", "--wakeup-interval=0.4ms")
# The closed loop also fills the caches, so its duration follows the size of the data.
CLOSED_LOOP_SECONDS_PER_BYTE = 10e-9


class Shard(Protocol):
    """One shard with three copies, and the servers to which it moves."""

    move_name: str

    def start_load(self, *flags: str) -> LoadGenerator: ...

    def prepare_move(self) -> dict[str, int]:
        """Returns every server's process, by its role in the next move."""

    def start_move(self) -> None: ...

    def poll_move(self) -> bool:
        """Returns whether the move has ended."""

    def finish_move(self) -> tuple[float, list[Gate]]:
        """Returns the bytes per second of the ended move, and the product's own gates."""

    def evaluate_compaction_gates(self) -> list[Gate]:
        """Covers the last move."""


class CpuMeter:
    def __init__(self, pids: Mapping[str, int]) -> None:
        self._pids = pids
        self._start_seconds = {role: read_cpu_seconds(pid) for role, pid in pids.items()}

    def read_seconds(self) -> dict[str, float]:
        """Returns the CPU time of each role since the construction."""
        starts = self._start_seconds
        return {role: read_cpu_seconds(pid) - starts[role] for role, pid in self._pids.items()}


class Trials:
    def __init__(self, options: Options, shard: Shard) -> None:
        self._options = options
        self._shard = shard
        self._trials: dict[int, Results] = {}
        self.load_reports: list[JsonObject] = []

    def measure_closed_loop(self) -> list[Figure]:
        """Measures the best rate without a move and without latency gates."""
        print_lines(["==> Running a closed loop without a move"])
        seconds = max(1, self._options.shard_size * CLOSED_LOOP_SECONDS_PER_BYTE / 2)
        pids = self._shard.prepare_move()
        load = self._start_measurement(f"--warmup={seconds}s", f"--duration={seconds}s")
        meter = CpuMeter(pids)
        load.wait_for_output("measurement ended", STEP_TIMEOUT_SECONDS)
        cpu_seconds = sum(meter.read_seconds().values())
        self.load_reports.append(load.wait_for_report())
        writes = self.load_reports[-1]["total"]["writes"]
        figures = [
            Figure("no_move_writes", writes["per_second"], "writes/s"),
            Figure("no_move_write_p99", writes["p99_ms"], "ms"),
            Figure("no_move_writes_per_core", writes["count"] / cpu_seconds, "writes/s"),
        ]
        print_lines(f"  {figure}" for figure in figures)
        return figures

    def find_best_trial(self, rates: Sequence[int], initial_rate: int) -> Results:
        """Returns the passing trial with the highest rate, or else the one with the lowest.

        Without `rates`, it searches from `initial_rate`.
        """
        for rate in rates:
            self._run_trial(rate)
        if not rates:
            self._search_highest_rate(initial_rate)
        passing_rates = (rate for rate, trial in self._trials.items() if trial.has_passed)
        return self._trials[max(passing_rates, default=min(self._trials))]

    def _search_highest_rate(self, initial_rate: int) -> None:
        passing_rate = failing_rate = 0

        def try_rate(rate: int) -> None:
            nonlocal passing_rate, failing_rate
            if self._run_trial(rate):
                passing_rate = rate
            else:
                failing_rate = rate

        try_rate(initial_rate)
        while not failing_rate:
            try_rate(2 * passing_rate)
        while not passing_rate:
            if failing_rate <= MIN_RATE:
                return
            try_rate(failing_rate // 2)
        for _ in range(BISECTION_STEP_COUNT):
            try_rate(round(math.isqrt(passing_rate * failing_rate), -2))

    def _run_trial(self, rate: int) -> bool:
        """Returns whether the gates hold. The figures are those of the last move."""
        for _ in range(MAX_MOVES_PER_TRIAL):
            move = self._measure_move(rate)
            compaction_gates = self._shard.evaluate_compaction_gates()
            print_lines(compaction_gates)
            has_compacted = all(gate.holds for gate in compaction_gates)
            if has_compacted or not move.has_passed:
                break
        self._trials[rate] = Results([*move.gates, *compaction_gates], move.figures)
        return self._trials[rate].has_passed

    def _measure_move(self, rate: int) -> Results:
        shard, transfer_rate = self._shard, self._options.transfer_rate
        name = shard.move_name
        print_lines([f"==> Running a {name} under {rate} requests/s"])
        pids = shard.prepare_move()
        load = self._start_measurement(f"--rate={rate}", *OPEN_LOOP_FLAGS)

        meter = CpuMeter(pids)
        has_ended = self._run_move()
        load.end_measurement()
        cpu_seconds = meter.read_seconds()
        self.load_reports.append(load.wait_for_report())
        wait_until(shard.poll_move, f"the {name} ends", STEP_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS)
        bytes_per_second, move_gates = shard.finish_move()

        window = self.load_reports[-1]["total"]
        gates = [
            *evaluate_latency_gates(window),
            Gate(
                f"the {name} runs at {transfer_rate / 1e6:g} MB/s under load",
                has_ended and bytes_per_second >= transfer_rate,
                f"{bytes_per_second / 1e6:.0f} MB/s{'' if has_ended else ', timed out'}",
            ),
            *move_gates,
            results.evaluate_error_gate([window]),
        ]
        total_seconds = sum(cpu_seconds.values())
        figures = [
            Figure("offered_rate", rate, "requests/s"),
            Figure(f"{name}_duration", window["seconds"], "s"),
            Figure(f"{name}_rate", bytes_per_second / 1e6, "MB/s"),
            *results.list_window_figures(name, window),
            *(
                Figure(f"{role}_cpu", seconds / window["seconds"], "cores")
                for role, seconds in {**cpu_seconds, "server": total_seconds}.items()
            ),
            Figure("writes_per_core", window["writes"]["count"] / total_seconds, "writes/s"),
        ]
        cores = ", ".join(
            f"{role} {seconds / window['seconds']:.2f}" for role, seconds in cpu_seconds.items()
        )
        print_lines([*gates, f"  {figures[-1].value:.0f} writes/s per core ({cores})"])
        return Results(gates, figures)

    def _run_move(self) -> bool:
        """Returns whether the move has ended in time."""
        self._shard.start_move()
        nominal_seconds = self._options.shard_size / self._options.transfer_rate
        deadline = time.monotonic() + OVERLOAD_DURATION_RATIO * nominal_seconds
        while not (has_ended := self._shard.poll_move()) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)
        return has_ended

    def _start_measurement(self, *flags: str) -> LoadGenerator:
        load = self._shard.start_load("--skip-read-back", *flags)
        load.wait_for_measurement(STEP_TIMEOUT_SECONDS)
        return load


def preload_data(shard: Shard) -> None:
    print_lines(["==> Loading the data"])
    load = shard.start_load("--duration=0", "--skip-read-back", "--durability=none")
    load.wait_for_report(timeout=STEP_TIMEOUT_SECONDS)


def evaluate_latency_gates(window: JsonObject) -> list[Gate]:
    return [
        Gate(
            f"{percentile} of {kind} is at most {limit_ms} ms",
            window[kind][field] <= limit_ms,
            f"{window[kind][field]:.1f} ms",
        )
        for kind in ("writes", "reads")
        for percentile, field, limit_ms in LATENCY_LIMITS
    ]
