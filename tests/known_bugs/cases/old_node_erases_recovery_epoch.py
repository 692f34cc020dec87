"""One 0.2.0 node erases the record of a `recover-shard`, so returning nodes destroy the abandoned
writes.

Promises (D8, R8, docs/runbooks.md): a missing node that returns keeps its copy until the operator
deletes it.
Trigger: `recover-shard` runs during a rolling upgrade, and places a new copy on the last node with
version 0.2.0. The upgrade is finished, and the two missing nodes return with their disks.
Expected: `salvage` finds the abandoned writes in their retained copies.
Actual: the copies are truncated or deleted, and no file holds those writes.
With --control that node is upgraded before the recovery. Needs PINKV_0_2_BUILD_DIR.
"""

import os
import signal
import time
from pathlib import Path

from operator_cluster import PINKV, Cluster, run_check, run_pinkv
from recovery_steps import read_shard_record, wait_for_voters, write_keys

KEYS = [f"cart:{index}" for index in range(200)]


def check_promise(is_control):
    old_executable = Path(os.environ["PINKV_0_2_BUILD_DIR"]) / "pinkv"
    with Cluster(4, 1, executable=old_executable) as cluster:
        placed_nodes = cluster.get_shard(0)["placement"]
        [spare_node] = set(cluster.executables) - set(placed_nodes)
        for name in [*placed_nodes, spare_node] if is_control else placed_nodes:
            cluster.stop_process(name, signal.SIGTERM)
            cluster.start_node(name, PINKV)
            cluster.wait_until_registered(name)
            cluster.wait_until_healthy()
        [primary] = cluster.list_nodes_with_role(0, "primary")
        replica, survivor = cluster.list_nodes_with_role(0, "replica")
        cluster.stop_process(survivor)
        write_keys(cluster, KEYS, "abandoned value")
        wait_for_voters(cluster, 0, [primary, replica])
        cluster.stop_process(replica)
        cluster.stop_process(primary)
        cluster.start_node(survivor)
        cluster.wait_until_registered(survivor)
        time.sleep(1)
        print(
            run_pinkv(
                "recover-shard",
                0,
                "--accept-data-loss",
                "--from-node",
                survivor,
                "--wait",
                "--seed",
                cluster.get_seed(survivor),
            ).stdout
        )
        recovery_epoch = read_shard_record(cluster, 0).get("recovery_epoch")
        cluster.stop_process(spare_node, signal.SIGTERM)
        for name in (spare_node, primary, replica):
            cluster.start_node(name, PINKV)
        cluster.wait_until_healthy()
        time.sleep(15)
        cluster.kill_processes()
        holders = []
        for index, directory in enumerate(sorted(cluster.directory.glob("n?/shard-0-*"))):
            result = run_pinkv(
                "salvage",
                "--output-dir",
                cluster.directory / f"salvaged-{index}",
                directory,
                check=False,
            )
            print(directory.relative_to(cluster.directory), result.stdout[:50], result.stderr)
            if f"Salvaged {len(KEYS)} keys" in result.stdout:
                holders.append(directory.parent.name)
        return (
            not holders,
            f"recovery_epoch is {recovery_epoch}; nodes with the abandoned writes: {holders}",
        )


if __name__ == "__main__":
    run_check(check_promise)
