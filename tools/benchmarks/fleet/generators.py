"""The load generators of a fleet, and the ones that run on this host."""

import re
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass

from benchmarks.fleet.layout import Fleet
from benchmarks.fleet.phases import Phase
from harness import CommandError, JsonObject, LoadGenerator

STEP_TIMEOUT_SECONDS = 3600
_GENERATORS_PER_GROUP = 2
# The fraction of writes in the workload "cart,session".
_WRITE_FRACTION = 0.575
# A hot shard has three times the mean load. The additional keys fit in its cache.
_HOT_SHARD_EXTRA_LOAD = 2
# In the phases "hot" and "sale", as multiples of the mean load.
_HOT_PHASE_LOAD = 20
_SALE_LOAD = 7
_HOT_GENERATOR_NAME = "hot"
_HOT_SHARD_KEY_COUNT = 10_000
# Relative to a shard's requests. It is the leaderboard's share of the workload "mixed".
_LEADERBOARD_LOAD = 0.2
_SHARD_BYTES_PER_MEMBER = 1000
_SAVE_TIMEOUT_SECONDS = 60
_CONNECTION_COUNT = 8
_COMMON_FLAGS = ("--pipeline=64", "--batch-interval=1ms", "--threads=1")


@dataclass(frozen=True)
class Generator:
    name: str
    shard_ids: range
    # Its requests, in multiples of a mean shard's.
    load_ratio: float
    dataset_flags: tuple[str, ...]
    workload: str = "cart,session"
    connection_count: int = _CONNECTION_COUNT

    def compute_request_rate(self, write_rate: int, actions: Sequence[str] = ()) -> int:
        """`write_rate` is that of a mean shard outside a sale. `actions` are those of a phase."""
        factor = _SALE_LOAD if "sale" in actions else 1
        is_hot = self.name == _HOT_GENERATOR_NAME and "hot" in actions
        load_ratio = _HOT_PHASE_LOAD - factor if is_hot else factor * self.load_ratio
        return round(write_rate * load_ratio / _WRITE_FRACTION)


def list_generators(fleet: Fleet, has_hot_spots: bool) -> list[Generator]:
    """The hot spots are the last shard, and a leaderboard on the one before it."""
    generators = []
    for group in fleet.list_shard_groups():
        load_ratio = len(group) / _GENERATORS_PER_GROUP
        flags = (f"--data-size={round(load_ratio * fleet.shard_size)}",)
        for index in range(_GENERATORS_PER_GROUP):
            generators.append(Generator(f"g{group.start}-{index}", group, load_ratio, flags))
    if has_hot_spots:
        shard_ids = range(fleet.shard_count)
        flags = (f"--keys={_HOT_SHARD_KEY_COUNT}",)
        # Each connection has the same load as elsewhere. Otherwise its depth would limit the rate.
        count = _HOT_SHARD_EXTRA_LOAD * _GENERATORS_PER_GROUP * _CONNECTION_COUNT
        generators.append(
            Generator(
                _HOT_GENERATOR_NAME,
                shard_ids[-1:],
                _HOT_SHARD_EXTRA_LOAD,
                flags,
                connection_count=count,
            )
        )
        flags = (f"--members={fleet.shard_size // _SHARD_BYTES_PER_MEMBER}",)
        generators.append(
            Generator("board", shard_ids[-2:-1], _LEADERBOARD_LOAD, flags, "leaderboard")
        )
    return generators


def _save_model(process: LoadGenerator) -> None:
    """A generator that is killed leaves no model, and its successor loads the data again."""
    with suppress(CommandError, TimeoutError, subprocess.TimeoutExpired):
        if not process.has_exited() and process.has_measurement_started():
            process.stop_load(check=False, timeout=_SAVE_TIMEOUT_SECONDS)
    process.close()


class LocalGenerators:
    """With more load hosts than generators, the first host runs none."""

    def __init__(
        self, fleet: Fleet, generators: Sequence[Generator], host_index: int, flags: Sequence[str]
    ) -> None:
        host_count = len(fleet.load_hosts)
        self._fleet = fleet
        self._flags = flags
        self.host_name = f"load{host_index}"
        self._generators = list(enumerate(generators))[host_count - 1 - host_index :: host_count]
        self.processes: list[LoadGenerator] = []

    def start_processes(
        self, resources: ExitStack, *flags: str, write_rate: int = 0, phases: Sequence[Phase] = ()
    ) -> None:
        """`write_rate` is per mean shard and second. Zero selects a closed loop."""
        fleet = self._fleet
        self.processes = []
        for index, generator in self._generators:
            directory = fleet.data_directory / generator.name
            directory.mkdir(exist_ok=True)
            phase_rates = [generator.compute_request_rate(write_rate, p.actions) for p in phases]
            generator_flags = (
                f"--seed={fleet.cluster.seeds}",
                f"--workload={generator.workload}",
                f"--key-prefix={generator.name}",
                f"--random-seed={index + 1}",
                f"--slots={fleet.format_initial_slots(generator.shard_ids)}",
                f"--connections={generator.connection_count}",
                f"--loaded-servers={len(generator.shard_ids)}",
                f"--rate={generator.compute_request_rate(write_rate)}",
                *(f"--phase-rates={rate}" for rate in phase_rates if rate),
                f"--model-file={directory / 'model'}",
                *generator.dataset_flags,
            )
            all_flags = (*generator_flags, *_COMMON_FLAGS, *flags, *self._flags)
            self.processes.append(LoadGenerator(fleet.build, all_flags, directory))
            resources.callback(_save_model, self.processes[-1])

    def count_requests(self) -> int:
        """Returns the requests so far, from the progress line of each second."""
        outputs = (process.output_path.read_text() for process in self.processes)
        return sum(int(rate) for output in outputs for rate in re.findall(r"(\d+)/s p99", output))

    def wait_for_reports(self) -> list[JsonObject]:
        """Each window's `shards` becomes a list of (index, traffic) of the shards in use."""
        reports = [item.wait_for_report(False, STEP_TIMEOUT_SECONDS) for item in self.processes]
        for report, process in zip(reports, self.processes, strict=True):
            report["generator"], report["host"] = process.output_path.parent.name, self.host_name
            report["end_time"] = process.output_path.stat().st_mtime
            del report["slot_stalls_ms"], report["topology"]
            for window in (report["total"], *report["phases"], *report["intervals"]):
                window["shards"] = [
                    (index, shard)
                    for index, shard in enumerate(window["shards"])
                    if shard["reads"]["count"] or shard["writes"]["count"]
                ]
        return reports
