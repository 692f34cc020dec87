"""KB23, without a shared disk. Promises L11 and L12: the reserve keeps checkpoints and deletions
working, and writes are refused only while the disk is full of data. Requires root for tmpfs.

Setup: default settings, two shards, three nodes with separate disks of 850 MiB.
Trigger: at the same time, each shard gets one legal transaction that copies a 60 MiB value three
times. FLUSHALL then deletes everything.
Expected: the transaction is refused, or the empty cluster accepts writes. Actual: the pending
checkpoints can never be written, so the cluster has 0 keys and refuses writes until every node
restarts. The control copies the value once.
"""

import os
import shutil
import time

from harness.resp import Connection, ReplyError
from multi_host_cluster import (
    MIB,
    MultiHostCluster,
    find_hash_tag,
    log_message,
    mount_disks,
    run_script,
)


def write_until_accepted(cluster, tags, timeout):
    """Returns the last error, or None once each shard has accepted a write."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            for tag in tags:
                cluster.create_client(timeout=10).execute_command("SET", tag + "cart", 1)
            return None
        except (ReplyError, OSError) as error:
            if time.monotonic() > deadline:
                return error
        time.sleep(1)


def check_promise(arguments):
    disks = mount_disks(dict.fromkeys(["n1", "n2", "n3"], 850))
    with MultiHostCluster(
        3, 2, {"--memory": "2GiB", "--threads": 2}, prepare_node=disks
    ) as cluster:
        tags = [find_hash_tag(*cluster.get_shard(shard_id)["slots"][0]) for shard_id in (0, 1)]
        for tag in tags:
            cluster.create_client().execute_command("SET", tag, os.urandom(60 * MIB))
        time.sleep(5)
        cluster.wait_until_healthy()
        connections = [cluster.connect_to_primary(shard_id) for shard_id in (0, 1)]
        for tag, connection in zip(tags, connections, strict=False):
            connection.execute_pipeline(
                [
                    ("MULTI",),
                    *(
                        ("COPY", tag, f"{tag}{index}")
                        for index in range(1 if arguments.control else 3)
                    ),
                ]
            )
        for connection in connections:
            connection.send_command("EXEC")
        for connection in connections:
            try:
                log_message("EXEC:", connection.read_reply())
            except OSError as error:
                log_message("EXEC:", repr(error))
        time.sleep(10)
        log_message("FLUSHALL:", Connection(cluster.seeds["n1"]).execute_pipeline([("FLUSHALL",)]))
        if (error := write_until_accepted(cluster, tags, 45)) is None:
            return False, "the cluster accepts writes after FLUSHALL"
        log_message(cluster.run_admin_command("status", check=False).stdout)
        key_count = sum(cluster.get_primary(shard_id)["key_count"] for shard_id in (0, 1))
        for action in (cluster.kill_node, cluster.start_node):
            for name in cluster.seeds:
                action(name)
        restart_error = write_until_accepted(cluster, tags, 30)
        free_mib = [
            shutil.disk_usage(cluster.directory / name).free // MIB for name in cluster.seeds
        ]
        return True, (
            f"45 s after FLUSHALL, with {key_count} keys: {error!r}; after a restart of all "
            f"nodes: {restart_error!r}; free MiB {free_mib}"
        )


run_script(check_promise)
