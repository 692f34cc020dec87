"""Starts a node replacement or a slot migration, and measures it from the cluster's status."""

from dataclasses import dataclass

from benchmarks.options import MIN_CHECKPOINTS_PER_SYNC
from benchmarks.results import Cluster, Gate
from harness import JsonObject, LocalCluster
from harness.process import read_cpu_seconds

POLL_INTERVAL_SECONDS = 0.2


@dataclass
class _SourceSamples:
    """The first and last status of a sync's source copy while the sync was downloading."""

    first: JsonObject
    last: JsonObject

    def compute_increase(self, field: str) -> int:
        return int(self.last[field] - self.first[field])


class Move:
    """Runs `pinkv ARGUMENTS`, which must create an operation of `operation_type`."""

    def __init__(self, cluster: Cluster, operation_type: str, *arguments: object) -> None:
        self._cluster = cluster
        self._operation_type = operation_type
        self._earlier_ids = {operation["id"] for operation in cluster.get_status()["operations"]}
        self._source_samples: dict[str, _SourceSamples] = {}
        self.syncs: list[JsonObject] = []
        self._operation: JsonObject = {"state": "queued", "bytes_done": 0, "bytes_total": 0}
        cluster.run_admin_command(*arguments)

    def poll_status(self) -> bool:
        """Returns whether the move has succeeded. Raises if it failed or a node crashed."""
        self._cluster.check_for_crashes()
        status = self._cluster.get_status()
        operations = [item for item in status["operations"] if item["id"] not in self._earlier_ids]
        self.syncs = [item for item in operations if item["type"] == "sync"]
        for sync in self.syncs:
            if sync["state"] == "running" and sync["bytes_done"] < sync["bytes_total"]:
                self._sample_source(sync, status["shards"][sync["shard"]]["copies"])
        matches = (item for item in operations if item["type"] == self._operation_type)
        self._operation = next(matches, self._operation)
        if self._operation["state"] in ("failed", "cancelled"):
            raise RuntimeError(f"the operation did not succeed: {self._operation}")
        return bool(self._operation["state"] == "succeeded")

    def format_progress(self) -> str:
        done_bytes, total_bytes = self._operation["bytes_done"], self._operation["bytes_total"]
        return f"moved {done_bytes / 1e6:.0f} of {total_bytes / 1e6:.0f} MB"

    @property
    def progress(self) -> float:
        """The fraction of the syncs' files that has been downloaded."""
        return sum(int(sync["bytes_done"]) for sync in self.syncs) / max(1, self.byte_count)

    @property
    def source_node(self) -> str:
        return str(self._operation["source_node"])

    @property
    def seconds(self) -> float:
        """The time from the request to the end, with installation, catch-up and handoff."""
        return float(self._operation["finished_at"] - self._operation["created_at"]) / 1000

    @property
    def byte_count(self) -> int:
        """The size of the files that were moved, without the log tail."""
        return sum(int(item["bytes_total"]) for item in self.syncs or [self._operation])

    @property
    def bytes_per_second(self) -> float:
        return self.byte_count / self.seconds

    def evaluate_sync_gates(self, has_dead_member: bool = False) -> list[Gate]:
        """The lease of a dead member keeps the source from truncating its log."""
        attempts = [sync["attempt"] for sync in self.syncs]
        checkpoint_count = self._compute_min_increase("checkpoint_count")
        truncated_bytes = self._compute_min_increase("first_address")
        gates = [
            Gate("each sync ends on its first attempt", set(attempts) == {1}, f"{attempts}"),
            Gate(
                f"each sync spans {MIN_CHECKPOINTS_PER_SYNC} checkpoints of its source",
                checkpoint_count >= MIN_CHECKPOINTS_PER_SYNC,
                f"at least {checkpoint_count}",
            ),
        ]
        truncation_gate = Gate(
            "each source truncates its log during the sync",
            truncated_bytes > 0,
            f"at least {truncated_bytes / 1e6:.1f} MB",
        )
        return gates if has_dead_member else [*gates, truncation_gate]

    def _sample_source(self, sync: JsonObject, copies: list[JsonObject]) -> None:
        for copy in copies:
            if copy["node"] == sync["source_node"] and copy["up"]:
                self._source_samples.setdefault(sync["id"], _SourceSamples(copy, copy)).last = copy

    def _compute_min_increase(self, field: str) -> int:
        samples = (self._source_samples.get(sync["id"]) for sync in self.syncs)
        return min((item.compute_increase(field) if item else 0 for item in samples), default=0)


def sum_cpu_seconds(cluster: LocalCluster) -> float:
    """Returns the CPU time that all nodes have used. Every node must be running."""
    return sum(read_cpu_seconds(cluster.get_pid(name)) for name in cluster.node_names)
