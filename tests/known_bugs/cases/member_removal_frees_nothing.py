"""HDEL of almost all fields of large hashes frees no file, so full disks stay full.

Promises: L13, "File count, memory and manifest size follow live data"; L12, under which deletions
are the way out of a full disk; docs/runbooks.md sizes a disk at "twice the live data".
Trigger: 10 hashes with 100 MB of fields; HDEL removes 98% of the fields. No fault.
Expected: the range files shrink to a small multiple of the 2 MB that are live.
Actual: the removal entries are small and count as live bytes, so no merge reaches the old runs.
Control: --control deletes the same data with DEL, and writes the remaining 2% again.
"""

import contextlib
import time

from storage_cluster import Cluster, run_main

KEYS = [f"catalog:{index}" for index in range(10)]
FIELD_COUNT = 1000
REMAINING_FIELD_COUNT = 20
VALUE = b"v" * 10000
LIVE_BYTES = len(KEYS) * REMAINING_FIELD_COUNT * len(VALUE)
MAX_AMPLIFICATION = 10
RECLAMATION_TIMEOUT = 60


def measure_range_files(cluster):
    """Returns each node's (file count, total bytes) of range files."""
    usage = []
    for name in cluster.names:
        sizes = []
        for path in cluster.get_copy_directory(name).glob("*.range"):
            with contextlib.suppress(FileNotFoundError):
                sizes.append(path.stat().st_size)
        usage.append((len(sizes), sum(sizes)))
    return usage


def write_fields(connection, key, field_count):
    for first in range(0, field_count, 20):
        connection.execute_command(
            "HSET", key, *[part for field in range(first, first + 20) for part in (field, VALUE)]
        )


def check_reclamation(is_control):
    with Cluster(13120, ["--segment-size", "2MiB", "--checkpoint-interval", "2s"]) as cluster:
        connection = cluster.connect_to_primary()
        for key in KEYS:
            write_fields(connection, key, FIELD_COUNT)
        time.sleep(6)
        initial_usage = measure_range_files(cluster)
        for key in KEYS:
            if is_control:
                connection.execute_command("DEL", key)
                write_fields(connection, key, REMAINING_FIELD_COUNT)
            else:
                connection.execute_command("HDEL", key, *range(REMAINING_FIELD_COUNT, FIELD_COUNT))
        for second in range(RECLAMATION_TIMEOUT):
            connection.execute_command("SET", "counter", second)  # Checkpoints continue.
            time.sleep(1)
            usage = measure_range_files(cluster)
            if is_reclaimed := all(size <= MAX_AMPLIFICATION * LIVE_BYTES for _, size in usage):
                break
        return int(not is_reclaimed), (
            f"{LIVE_BYTES} bytes are live; (files, bytes) per copy before the deletion: "
            f"{initial_usage}; {second + 1} s after it: {usage}"
        )


if __name__ == "__main__":
    run_main(check_reclamation)
