"""`recover-etcd` makes a voter of a copy that `recover-shard` abandoned; a backup then reads its
history.

Promise (R1): a backup has every write acknowledged before it started.
Trigger: a node that `recover-shard` abandoned has not run since. etcd is lost, and the runbook
exports every machine with a disk. A backup starts within 3 s of the shard's election.
Expected: the values written after `recover-shard`. Actual: the abandoned ones, and every command
exits 0.
With --control that node is passed as --missing-node.
"""

import shutil
import time

from harness import wait_until
from operator_cluster import Cluster, run_check
from recovery_steps import (
    count_mismatches,
    read_shard_record,
    recover_etcd,
    wait_for_voters,
    write_keys,
)

KEYS = [f"cart:{index}" for index in range(100)]


def check_promise(is_control):
    with Cluster(3, 1, ["--checkpoint-interval", "1s"]) as cluster:
        backup = cluster.directory / "backup"
        cluster.run_admin_command("backup", "--output-dir", backup)
        record = read_shard_record(cluster, 0)
        # A backup reads the last replica, and its next run prefers the same one.
        survivor, abandoned_node = (
            member["node"] for member in record["members"] if member["copy"] != record["primary"]
        )
        [primary] = set(cluster.executables) - {survivor, abandoned_node}
        cluster.stop_process(survivor)
        write_keys(cluster, KEYS, "abandoned value " * 20)
        wait_for_voters(cluster, 0, [primary, abandoned_node])
        cluster.stop_process(abandoned_node)
        cluster.stop_process(primary)
        shutil.rmtree(cluster.directory / primary)
        for name in (survivor, primary):
            cluster.start_node(name)
            cluster.wait_until_registered(name)
        time.sleep(1)
        cluster.run_admin_command(
            "recover-shard", 0, "--accept-data-loss", "--from-node", survivor, "--wait"
        )
        write_keys(cluster, KEYS, "after recovery")
        time.sleep(1)
        recover_etcd(cluster, [abandoned_node] if is_control else [])
        for name in cluster.executables:
            cluster.start_node(name)
        wait_until(
            lambda: any(
                shard["id"] == 0 and shard["serving"] for shard in cluster.get_status()["shards"]
            ),
            "shard 0 serves",
            60,
        )
        output = cluster.run_admin_command("backup", "--output-dir", backup).stdout
        cluster.wait_until_healthy()
        assert count_mismatches(cluster, KEYS, b"after recovery") == 0, (
            "the shard is wrong before the restore"
        )
        cluster.run_admin_command(
            "restore", "--input-dir", backup, "--replace", "--scratch-dir", cluster.directory
        )
        wrong_count = count_mismatches(cluster, KEYS, b"after recovery")
        return (
            wrong_count > 0,
            f"{output.strip()!r}; {wrong_count} of {len(KEYS)} acknowledged writes are lost",
        )


if __name__ == "__main__":
    run_check(check_promise)
