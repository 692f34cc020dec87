"""EXPIRE uses up the disk reserve, after which DEL is refused and writes hang.

Promise: L12, "Reads, deletions and migrations continue" while data-adding writes are refused.
Trigger: one shard, one copy per disk, no fault. Sessions of 200 bytes are added until the disks are
nearly full. The application keeps extending their TTLs with EXPIRE.
Expected: DEL works, and after all keys are deleted SET works again. EXPIRE may be refused.
Actual: expiry markers fill the disks to 0 bytes, and DEL then fails.
Control: --control sends no EXPIRE.

It needs root, for loop mounts.
"""

from harness.resp import ClusterClient, ReplyError
from member_removal_fills_disk import execute_with_retries, get_free_kib
from storage_cluster import Cluster, run_main

BATCH_SIZE = 1000
EXTENSIONS_PER_KEY = 4
RECOVERY_TIMEOUT = 30


def list_keys(batch_index):
    return [f"{{{batch_index}}}{index}" for index in range(BATCH_SIZE)]


def fill_disks(cluster, client):
    """Returns the number of batches that were added before MSET was refused for 3 s."""
    for batch_index in range(10**6):
        pairs = [part for key in list_keys(batch_index) for part in (key, b"v" * 200)]
        if isinstance(reply := execute_with_retries(cluster, client, 3, "MSET", *pairs), Exception):
            if "nearly full" not in str(reply):
                raise reply
            return batch_index
    return None


def extend_deadlines(cluster, batch_count):
    """Returns the number of EXPIRE commands that succeeded before the first error or timeout."""
    with cluster.connect_to_primary(timeout=10) as connection:
        for index in range(batch_count * EXTENSIONS_PER_KEY):
            try:
                replies = connection.execute_pipeline(
                    [("EXPIRE", key, 86400) for key in list_keys(index % batch_count)]
                )
            except OSError:
                break
            if isinstance(replies[-1], ReplyError):
                break
    return index * BATCH_SIZE


def delete_all_keys(cluster, client, batch_count):
    """Returns None if each DEL and then one SET succeed, or else a description of the failure."""
    commands = [("DEL", *list_keys(index)) for index in range(batch_count)] + [
        ("SET", "probe", "value")
    ]
    for index, command in enumerate(commands):
        if isinstance(
            reply := execute_with_retries(cluster, client, RECOVERY_TIMEOUT, *command), Exception
        ):
            return f"{command[0]} number {index + 1} fails for {RECOVERY_TIMEOUT} s: {reply!r}"
    return None


def check_deletions(is_control):
    with Cluster(13480, ["--segment-size", "1MiB"], file_system="ext4", disk_mib=100) as cluster:
        client = ClusterClient(cluster.get_seeds(), timeout=10)
        batch_count = fill_disks(cluster, client)
        expire_count = 0 if is_control else extend_deadlines(cluster, batch_count)
        free_kib = get_free_kib(cluster)
        summary = f"{batch_count * BATCH_SIZE} keys, {expire_count} EXPIREs, free KiB {free_kib}"
        if (failure := delete_all_keys(cluster, client, batch_count)) is None:
            return 0, f"{summary}: all keys were deleted and SET works"
        cluster.restart_all_nodes()
        client.close()
        restart_failure = delete_all_keys(cluster, client, batch_count)
        return (
            1,
            f"{summary}: {failure}; after a restart of all nodes: {restart_failure or 'recovered'}",
        )


if __name__ == "__main__":
    run_main(check_deletions)
