"""ZREM uses up the disk reserve, after which no deletion works.

Promise: L12, "Reads, deletions and migrations continue" while data-adding writes are refused.
Trigger: one shard, one copy per disk, no fault. A client adds sorted-set members until the disks
are nearly full, and then removes members with ZREM to free space.
Expected: the deletions succeed; after DEL of every key, SET works again.
Actual: every removal is stored as another range entry, so the free space falls to 0. ZREM and DEL
then hang or fail. A restart of all nodes helps only in some runs.
Control: --control deletes the keys with DEL and sends no ZREM.

It needs root, for loop mounts. SEGMENT_SIZE (default 2MiB) and DISK_MIB (default 160) set the
scale.
"""

import os
import shutil
import time

from harness.resp import ClusterClient, ReplyError
from storage_cluster import Cluster, run_main

KEYS = [f"board:{index}" for index in range(10)]
BATCH_SIZE = 1000
REQUEST_TIMEOUT = 10
RECOVERY_TIMEOUT = int(os.environ.get("RECOVERY_TIMEOUT", 35))


def list_members(batch_index):
    first_index = batch_index * BATCH_SIZE
    return [b"shopper:%056d" % index for index in range(first_index, first_index + BATCH_SIZE)]


def execute_with_retries(cluster, client, timeout, *command):
    """Returns the first reply that is not an error, or the last exception after
    `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            return client.execute_command(*command)
        except (ReplyError, OSError) as error:
            if exits := cluster.find_exits():
                raise RuntimeError(f"processes have exited: {exits}") from error
            if time.monotonic() >= deadline:
                return error
            time.sleep(0.5)


def get_free_kib(cluster):
    return [shutil.disk_usage(cluster.get_mount_point(name)).free >> 10 for name in cluster.names]


def fill_disks(cluster, client):
    """Returns the number of batches that were added before ZADD was refused for 3 s."""
    for batch_index in range(10**6):
        pairs = [
            part
            for score, member in enumerate(list_members(batch_index))
            for part in (score, member)
        ]
        reply = execute_with_retries(
            cluster, client, 3, "ZADD", KEYS[batch_index % len(KEYS)], *pairs
        )
        if isinstance(reply, Exception):
            if "nearly full" not in str(reply):
                raise reply
            return batch_index
    return None


def delete_all_keys(cluster, client, timeout):
    """Returns None if each DEL and then one SET succeed, or else a description of the failure."""
    for command in [("DEL", key) for key in KEYS] + [("SET", "probe", "value")]:
        if isinstance(reply := execute_with_retries(cluster, client, timeout, *command), Exception):
            return f"{' '.join(command)} fails for {timeout} s: {reply!r}"
    return None


def check_deletions(is_control):
    flags = ["--segment-size", os.environ.get("SEGMENT_SIZE", "2MiB")]
    disk_mib = int(os.environ.get("DISK_MIB", 160))
    with Cluster(13080, flags, file_system="ext4", disk_mib=disk_mib) as cluster:
        client = ClusterClient(cluster.get_seeds(), REQUEST_TIMEOUT)
        batch_count = fill_disks(cluster, client)
        print(
            f"ZADD is refused after {batch_count} batches; free KiB: {get_free_kib(cluster)}",
            flush=True,
        )
        removed_count = 0
        for batch_index in range(0 if is_control else batch_count):
            key = KEYS[batch_index % len(KEYS)]
            reply = execute_with_retries(
                cluster, client, 5, "ZREM", key, *list_members(batch_index)
            )
            if isinstance(reply, Exception):
                print(
                    f"ZREM of batch {batch_index}: {reply!r}; free KiB: {get_free_kib(cluster)}",
                    flush=True,
                )
                break
            removed_count += 1
        failure = delete_all_keys(cluster, client, RECOVERY_TIMEOUT)
        if failure is None:
            return 0, f"all keys were deleted and SET works; free KiB: {get_free_kib(cluster)}"
        read_reply = execute_with_retries(cluster, client, 0, "ZCARD", KEYS[-1])
        print(cluster.run_admin_command("status").stdout)
        cluster.restart_all_nodes()
        client.close()
        restart_failure = delete_all_keys(cluster, client, RECOVERY_TIMEOUT)
        return 1, (
            f"after ZREM of {removed_count} of {batch_count} batches, {failure}; ZCARD: "
            f"{read_reply!r}; "
            f"after a restart of all nodes: {restart_failure or 'recovered'}; "
            f"free KiB: {get_free_kib(cluster)}"
        )


if __name__ == "__main__":
    run_main(check_deletions)
