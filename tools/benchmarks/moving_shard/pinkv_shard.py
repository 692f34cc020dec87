"""The moving shard on pinkv."""

import os
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from benchmarks import results
from benchmarks.moves import POLL_INTERVAL_SECONDS, Move
from benchmarks.moving_shard.trials import (
    SHARD_COUNT,
    STEP_TIMEOUT_SECONDS,
    SYNC_ROLES,
    Trials,
    preload_data,
)
from benchmarks.options import (
    Options,
    compute_memory_limit,
    create_cluster,
    list_load_flags,
)
from benchmarks.results import Gate, Results, print_lines
from harness import LoadGenerator, LocalCluster, wait_until

# The measured rate includes installation and catch-up, so the ceiling must be above it.
TRANSFER_CEILING_RATIO = 1.35
INITIAL_RATE = 20_000
MOVE_NAMES = ("sync", "migration")
# Half of the slots. The leaderboard is in the first.
MIGRATED_SLOTS = "0-8191"
# Blind writes produce garbage fastest. The second term keeps the dataset the same.
OVERWRITE_WORKLOADS = {"mixed": "session-set=100,mixed"}
# The overwriting ends when compaction has replaced this fraction of --shard-size.
COMPACTED_FRACTION = 0.1
OVERWRITE_TIMEOUT_SECONDS_PER_BYTE = 100e-9


def has_value_segment(directory: Path) -> bool:
    return any(name.endswith(".values") for _, _, names in os.walk(directory) for name in names)


class CompactionMeter:
    """Counts the value segments that have left a node's directory.

    Only compaction deletes one, also after a migration has made a part of it garbage.
    """

    def __init__(self, cluster: LocalCluster) -> None:
        self._sizes: dict[Path, int] = {}
        for path in (cluster.directory / cluster.get_primary(0)["node"]).rglob("*.values"):
            with suppress(FileNotFoundError):
                self._sizes[path] = path.stat().st_size

    def count_replaced_bytes(self) -> int:
        """Returns the size of the primary's segments at the construction that are gone now."""
        return sum(size for path, size in self._sizes.items() if not path.exists())


class PinkvShard:
    """Shard 0, which holds all of the data."""

    _move: Move

    def __init__(self, options: Options, cluster: LocalCluster) -> None:
        self._options = options
        self._cluster = cluster
        self._compaction: CompactionMeter | None = None

    def start_load(self, *flags: str, workload: str | None = None) -> LoadGenerator:
        model_flag = f"--model-file={self._cluster.directory / 'load-model'}"
        common_flags = list_load_flags(self._options, SHARD_COUNT, workload)
        return self._cluster.start_load(*common_flags, model_flag, *flags)

    def overwrite_data(self) -> None:
        """Accumulates garbage until compaction runs, as it does on a shard in long use."""
        print_lines(["==> Overwriting values until compaction runs"])
        shard_size, meter = self._options.shard_size, CompactionMeter(self._cluster)
        workload = OVERWRITE_WORKLOADS.get(self._options.workload)
        load = self.start_load("--zipf=0", "--skip-read-back", workload=workload)
        load.wait_for_measurement(STEP_TIMEOUT_SECONDS)
        deadline = time.monotonic() + shard_size * OVERWRITE_TIMEOUT_SECONDS_PER_BYTE
        while (
            meter.count_replaced_bytes() < COMPACTED_FRACTION * shard_size
            and time.monotonic() < deadline
        ):
            time.sleep(POLL_INTERVAL_SECONDS)
        load.stop_load()

    def poll_move(self) -> bool:
        return self._move.poll_status()

    def evaluate_compaction_gates(self) -> list[Gate]:
        byte_count = self._compaction.count_replaced_bytes() if self._compaction else 0
        return [
            Gate("compaction runs during the move", byte_count > 0, f"{byte_count / 1e6:.0f} MB")
        ]

    def _wait_until_settled(self) -> None:
        """A replaced copy stays while the others verify their files, and could be reused."""
        self._cluster.wait_until_healthy()
        nodes = {
            copy["node"]
            for shard in self._cluster.get_status()["shards"]
            for copy in shard["copies"]
        }
        directories = [
            self._cluster.directory / name for name in self._cluster.node_names if name not in nodes
        ]
        wait_until(
            lambda: not any(map(has_value_segment, directories)),
            "the replaced copy is deleted",
            STEP_TIMEOUT_SECONDS,
            POLL_INTERVAL_SECONDS,
        )

    def _start_move(self, operation_type: str, *arguments: object) -> None:
        self._compaction = CompactionMeter(self._cluster)
        self._move = Move(self._cluster, operation_type, *arguments)

    def _list_pids(self, shard_id: int) -> list[int]:
        """The primary's is the first."""
        copies = [
            self._cluster.get_primary(shard_id),
            *self._cluster.get_copies(shard_id, "replica"),
        ]
        return [self._cluster.get_pid(copy["node"]) for copy in copies]


class SyncingShard(PinkvShard):
    """Each sync moves a replica to the node that has no copy."""

    move_name = "sync"

    def __init__(self, options: Options, cluster: LocalCluster) -> None:
        super().__init__(options, cluster)
        self._spare_node = cluster.add_node()

    def prepare_move(self) -> dict[str, int]:
        self._wait_until_settled()
        pids = [*self._list_pids(0), self._cluster.get_pid(self._spare_node)]
        return dict(zip(SYNC_ROLES, pids, strict=True))

    def start_move(self) -> None:
        old_node = self._cluster.get_copies(0, "replica")[0]["node"]
        self._start_move("replace-node", "replace-node", old_node, self._spare_node)
        self._spare_node = old_node

    def finish_move(self) -> tuple[float, list[Gate]]:
        return self._move.bytes_per_second, self._move.evaluate_sync_gates()


class MigratingShard(PinkvShard):
    """Half of the slots migrate to an empty shard on other nodes, and return untimed."""

    move_name = "migration"

    def __init__(self, options: Options, cluster: LocalCluster) -> None:
        super().__init__(options, cluster)
        # A replaced node gets no new copy.
        for _ in range(3):
            cluster.add_node()
        cluster.run_admin_command("add-shard", "--wait")

    def prepare_move(self) -> dict[str, int]:
        if self._cluster.find_shard(0) != 0:
            self._cluster.migrate_slots(MIGRATED_SLOTS, 0)
        self._wait_until_settled()
        roles = [f"{side}_{role}" for side in ("source", "target") for role in SYNC_ROLES[:3]]
        pids = [*self._list_pids(0), *self._list_pids(1)]
        if len(set(pids)) != len(pids):
            raise RuntimeError("the source and the target share a node")
        return dict(zip(roles, pids, strict=True))

    def start_move(self) -> None:
        self._start_move("migration", "migrate", "--slots", MIGRATED_SLOTS, "--to-shard", 1)

    def finish_move(self) -> tuple[float, list[Gate]]:
        return self._move.bytes_per_second, []


def measure_pinkv(
    options: Options,
    move_names: Sequence[str],
    rates: Mapping[str, Sequence[int]],
    node_flags: Sequence[str],
) -> Results:
    """`rates` is keyed by move name. The migration's figures have the prefix "migration_"."""
    transfer_rate = round(TRANSFER_CEILING_RATIO * options.transfer_rate)
    with create_cluster(options, SHARD_COUNT, transfer_rate, node_flags) as cluster:
        shard = SyncingShard(options, cluster)
        preload_data(shard)
        shard.overwrite_data()
        trials = Trials(options, shard)
        total = Results(figures=[results.compute_memory_ratio(options, SHARD_COUNT)])
        total.figures += trials.measure_closed_loop()
        if "sync" in move_names:
            best = trials.find_best_trial(rates["sync"], INITIAL_RATE)
            total.gates += best.gates
            total.figures += best.figures
        total.load_reports += trials.load_reports
        if "migration" in move_names:
            trials = Trials(options, MigratingShard(options, cluster))
            best = trials.find_best_trial(rates["migration"], INITIAL_RATE)
            total.gates += (
                replace(gate, condition=f"migration: {gate.condition}") for gate in best.gates
            )
            total.figures += (
                replace(figure, name="migration_" + figure.name.removeprefix("migration_"))
                for figure in best.figures
            )
            total.load_reports += trials.load_reports

        print_lines(["==> Reading all data back and comparing the copies"])
        report = shard.start_load("--duration=0").wait_for_report(False, STEP_TIMEOUT_SECONDS)
        total.load_reports.append(report)
        total.gates += [
            Gate(
                "the nodes have default settings", not node_flags, " ".join(node_flags) or "no flag"
            ),
            results.evaluate_answer_gate(total.load_reports),
            results.evaluate_read_back_gate(report),
            results.evaluate_verify_gate(cluster),
            results.evaluate_memory_gate(
                results.measure_peak_memory(cluster), compute_memory_limit(options, SHARD_COUNT)
            ),
        ]
    return total
