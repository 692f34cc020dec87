"""Loads that saturate one event loop, each beside writes whose waits are measured."""

import json
import time
from dataclasses import dataclass
from pathlib import Path

from harness import Build, LocalCluster
from harness.build import JsonObject
from harness.resp import Connection


@dataclass(frozen=True)
class Case:
    """Flags of pinkv-bench. With two shards, both primaries run on one node's only loop."""

    shard_count: int
    writer_flags: str
    competitor_flags: str


_CACHED_GETS = "--workload=get --keys=10000 --value-size=100 --connections=64 --pipeline=64"
CASES = {
    "set": Case(
        1,
        "--workload=set --keys=5000000 --zipf=0 --value-size=100 --connections=64 --pipeline=64",
        _CACHED_GETS,
    ),
    "zincrby": Case(
        1,
        "--workload=zincrby --members=3000000 --zipf=0 --connections=16 --pipeline=64",
        _CACHED_GETS,
    ),
    "neighbour": Case(
        2,
        "--workload=set --slots=8192-16383 --keys=1000000 --zipf=0 --rate=8000 --connections=16",
        "--workload=top100 --slots=0-8191 --connections=3000 --pipeline=16",
    ),
}


@dataclass(frozen=True)
class Result:
    writer: JsonObject
    competitor: JsonObject
    election_count: int
    max_disk_bytes: int

    def __str__(self) -> str:
        writes, reads = self.writer["total"]["writes"], self.competitor["total"]["reads"]
        return (
            f"{writes['per_second']:.0f} writes/s, p99 {writes['p99_ms']:.1f} ms, "
            f"longest {writes['max_ms']:.0f} ms; {reads['per_second']:.0f} reads/s, "
            f"longest {reads['max_ms']:.0f} ms; {self.election_count} elections; "
            f"largest copy {self.max_disk_bytes / 1e9:.2f} GB"
        )


def sum_epochs(cluster: LocalCluster) -> int:
    return sum(shard["epoch"] for shard in cluster.get_status()["shards"])


def measure_largest_copy_bytes(cluster: LocalCluster, node: str) -> int:
    with Connection(cluster.get_seeds()[cluster.node_names.index(node)]) as connection:
        report = json.loads(connection.execute_command("PINKV", "NODE-STATUS"))
    return max(int(copy["store"]["disk_bytes"]) for copy in report["copies"])


def measure_case(build: Build, case: Case, seconds: int, data_directory: Path | None) -> Result:
    with LocalCluster(build, 3, case.shard_count, ("--threads", 1), 0, data_directory) as cluster:
        node = cluster.get_primary(0)["node"]
        if case.shard_count > 1 and cluster.get_primary(1)["node"] != node:
            cluster.run_admin_command("failover", "--shard", 1, "--to-node", node, "--wait")
        common = ("--duration=1h", "--timeout=120s")
        writer = cluster.start_load(*case.writer_flags.split(), *common)
        writer.wait_for_measurement()
        first_epoch_sum = sum_epochs(cluster)
        competitor = cluster.start_load(
            *case.competitor_flags.split(), *common, "--key-prefix=other"
        )
        competitor.wait_for_measurement()
        max_disk_bytes = 0
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(1)
            max_disk_bytes = max(max_disk_bytes, measure_largest_copy_bytes(cluster, node))
        competitor.end_measurement()
        writer.end_measurement()
        election_count = sum_epochs(cluster) - first_epoch_sum
        reports = writer.wait_for_report(), competitor.wait_for_report()
        cluster.check_for_crashes()
        return Result(*reports, election_count, max_disk_bytes)
