"""Promises B3 (each key has exactly one owner after a migration), O33 and O34.

Setup: the source shard is on n1-n3 and the target on n4-n6. One target replica is stopped during
a migration of slots 0-99. The two other target disks are then destroyed.
Trigger: `recover-etcd --missing-node ... --accept-data-loss` (or, with --recovery shard,
`recover-shard --accept-data-loss`).
Expected: slots 0-99 have an owner, so that `restore` can refill them from a backup. With
--recovery shard, the keys that the source had acknowledged exist without a restore.
Actual: after recover-etcd the slots have no owner, and neither migrate, rebalance, restore nor
recover-shard assigns one. After recover-shard they are empty.
The control stops the replica only after the migration.
"""

import shutil
import subprocess
import time
from contextlib import suppress

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, find_hash_tag, log_message, run_script, wait_until


def add_arguments(parser):
    parser.add_argument("--recovery", choices=["etcd", "shard"], default="etcd")


def recover_etcd(cluster, missing_nodes):
    names = sorted(set(cluster.seeds) - set(missing_nodes))
    export_directory = cluster.directory / "exports"
    for name in names:
        cluster.kill_node(name)
    for name in names:
        cluster.run_pinkv(
            "export-metadata",
            "--name",
            name,
            "--data-dir",
            cluster.directory / name,
            "--output-dir",
            export_directory,
        )
    cluster.kill_node("etcd")
    shutil.rmtree(cluster.directory / "etcd")
    cluster.start_etcd()
    cluster.run_pinkv(
        "recover-etcd",
        "--etcd",
        cluster.etcd_url,
        "--input-dir",
        export_directory,
        "--accept-data-loss",
        *(part for name in missing_nodes for part in ("--missing-node", name)),
    )
    for name in names:
        cluster.start_node(name)


def read_key(cluster, key):
    try:
        return cluster.create_client(timeout=12).execute_command("GET", key)
    except (ReplyError, OSError) as error:
        return error


def check_promise(arguments):
    with MultiHostCluster(6, 2, {"--segment-size": "4MiB"}) as cluster:
        key = find_hash_tag(0, 99) + "cart"
        cluster.create_client().execute_command("SET", key, "1")
        backup_directory = cluster.directory / "backup"
        cluster.run_admin_command("backup", "--output-dir", backup_directory)
        survivor, lost_replica = (copy["node"] for copy in cluster.get_copies(1, "replica"))
        lost_nodes = [cluster.get_primary(1)["node"], lost_replica]
        assert not {copy["node"] for copy in cluster.get_copies(0)} & {survivor, *lost_nodes}
        if not arguments.control:
            cluster.kill_node(survivor)
        cluster.run_admin_command("migrate", "--slots", "0-99", "--to-shard", 1, "--wait")
        time.sleep(2)
        for name in (survivor, *lost_nodes):
            cluster.kill_node(name)
        for name in lost_nodes:
            shutil.rmtree(cluster.directory / name)
        if arguments.recovery == "shard":
            cluster.start_node(survivor)
            time.sleep(3)
            cluster.run_admin_command("recover-shard", 1, "--accept-data-loss", "--wait")
            value = read_key(cluster, key)
            return value != b"1", f"after recover-shard GET {key} returned {value!r}"
        recover_etcd(cluster, lost_nodes)
        for name in lost_nodes:
            cluster.start_node(name)
        wait_until(
            lambda: all(shard["replicated"] for shard in cluster.get_status()["shards"]),
            "both shards have three voters",
        )
        outcomes = []
        if read_key(cluster, key) != b"1":
            for index, command in enumerate(
                (
                    ("recover-shard", 1, "--accept-data-loss", "--wait"),
                    ("rebalance", "--wait"),
                    ("migrate", "--slots", "0-99", "--to-shard", 1, "--wait"),
                    ("restore", "--input-dir", backup_directory, "--slots", "0-99", "--replace"),
                )
            ):
                process = cluster.start_admin_command(f"command{index}", *command)
                with suppress(subprocess.TimeoutExpired):
                    process.wait(20)
                log_message(command[0], process.poll(), cluster.read_log(f"command{index}")[-300:])
                outcomes.append(f"{command[0]}: exit code {process.poll()}")
        log_message(cluster.run_admin_command("status", check=False).stdout)
        value = read_key(cluster, key)
        slots = [shard["slots"] for shard in cluster.get_status()["shards"]]
        return value != b"1", f"GET {key} returned {value!r}; owned slots {slots}; {outcomes}"


run_script(check_promise, add_arguments)
