"""The steps that need only the addresses of a running cluster."""

import json
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from benchmarks.results import Figure
from benchmarks.scale.control_plane import measure_etcd_load, measure_map_propagation
from harness import Build, CommandError, JsonObject, wait_until

# One shard in this many gives half of its slots to the next one.
_SKEWED_SHARD_STRIDE = 8


@dataclass(frozen=True)
class RunningCluster:
    build: Build
    seeds: str

    def run_admin_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.build.run_pinkv(*arguments, "--seed", self.seeds)

    def get_status(self) -> JsonObject:
        return dict(json.loads(self.run_admin_command("status", "--json").stdout))

    def is_healthy(self) -> bool:
        with suppress(CommandError):
            return bool(self.get_status()["healthy"])
        return False

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy, "the cluster is healthy", interval=0.5)


def measure_control_plane(cluster: RunningCluster, etcd_urls: Sequence[str]) -> list[Figure]:
    cluster.wait_until_healthy()
    start_time = time.monotonic()
    status = cluster.get_status()
    return [
        Figure("status_command", 1000 * (time.monotonic() - start_time), "ms"),
        *measure_etcd_load(etcd_urls),
        *measure_map_propagation(etcd_urls[0], status),
    ]


def run_moves(
    cluster: RunningCluster, old_node: str, new_node: str, failing_node: str
) -> list[Figure]:
    """Replaces `old_node`. Meanwhile it skews the slots by migrations and then rebalances them.

    The caller kills `failing_node`. It is then drained, because a rebalance waits for repairs.
    """
    shards = cluster.get_status()["shards"]
    start_time = time.time()

    def run_operation(*arguments: object) -> float:
        cluster.run_admin_command(*arguments, "--wait")
        return time.time() - start_time

    def migrate_half(index: int) -> float:
        first, last = shards[index]["slots"][0]
        slots = f"{(first + last) // 2}-{last}"
        return run_operation("migrate", "--slots", slots, "--to-shard", shards[index + 1]["id"])

    def has_node_failed() -> bool:
        nodes = cluster.get_status()["nodes"]
        return any(node["name"] == failing_node and not node["up"] for node in nodes)

    def drain_failed_node() -> float:
        wait_until(has_node_failed, f"{failing_node} is down", interval=1)
        return run_operation("drain-node", failing_node)

    with ThreadPoolExecutor(len(shards) + 1) as executor:
        drain = executor.submit(drain_failed_node)
        replacement = executor.submit(run_operation, "replace-node", old_node, new_node)
        indexes = range(0, len(shards) - 1, _SKEWED_SHARD_STRIDE)
        return [
            Figure("moves_started_at", start_time, "Unix s"),
            Figure("migrations_ended_after", max(executor.map(migrate_half, indexes)), "s"),
            Figure("rebalance_ended_after", run_operation("rebalance"), "s"),
            Figure("replacement_ended_after", replacement.result(), "s"),
            Figure("drain_ended_after", drain.result(), "s"),
        ]


def run_resizes(
    cluster: RunningCluster, grown_shard_count: int, new_nodes: Sequence[str]
) -> list[Figure]:
    """Grows onto `new_nodes`, which are starting, and shrinks back by draining them."""

    def are_new_nodes_up() -> bool:
        nodes = cluster.get_status()["nodes"]
        return set(new_nodes) <= {node["name"] for node in nodes if node["up"]}

    def time_resize(name: str, *flags: object) -> Figure:
        start_time = time.monotonic()
        cluster.run_admin_command("resize", *flags, "--wait")
        return Figure(name, time.monotonic() - start_time, "s")

    wait_until(are_new_nodes_up, "the new nodes are up", interval=0.5)
    shard_count = len(cluster.get_status()["shards"])
    return [
        time_resize("growth", "--shards", grown_shard_count),
        time_resize("shrink", "--shards", shard_count, "--drain", ",".join(new_nodes)),
    ]
