"""HKEYS or HGETALL of a hash with a few hundred large values reads the hash over a hundred times.

Promises: C1, listed commands answer as in Valkey; C16, a migration's handoff waits for the command.
Trigger: default settings, 12 shards on three nodes. One hash has 300 fields of 300 KiB (88 MiB).
Expected: HKEYS reads each block about once, as HMGET of all fields does in under a second.
Actual: it reads about 10 GiB from disk and takes 20 s or more. COPY, DUMP and HVALS use the same
scan.
Control: --control reads the same hash with HSCAN, which passes a position to each scan.
"""

import os
import pathlib
import time

from harness.resp import ClusterClient, Connection, compute_slot
from storage_cluster import Cluster, run_main

KEY = "{shop}documents"
FIELD_COUNT = 300
VALUE_BYTES = 300 << 10
MAX_READ_AMPLIFICATION = 10
REPLY_TIMEOUT = 100


def count_read_bytes(cluster):
    byte_count = 0
    for name in cluster.names:
        with pathlib.Path(f"/proc/{cluster.processes[name].pid}/io").open() as file:
            byte_count += next(
                int(line.split()[1]) for line in file if line.startswith("read_bytes")
            )
    return byte_count


def find_primary_address(cluster, key):
    ranges = Connection(cluster.get_seeds()[0]).execute_command("CLUSTER", "SLOTS")
    host, port = next(entry[2][:2] for entry in ranges if entry[0] <= compute_slot(key) <= entry[1])
    return f"{host.decode()}:{port}"


def scan_field_names(connection):
    names = []
    cursor = b"0"
    while True:
        cursor, page = connection.execute_command("HSCAN", KEY, cursor, "NOVALUES")
        names += page
        if cursor == b"0":
            return names


def check_scan(is_control):
    with Cluster(13300, shard_count=12) as cluster:
        client = ClusterClient(cluster.get_seeds())
        for index in range(FIELD_COUNT):
            client.execute_command("HSET", KEY, index, os.urandom(VALUE_BYTES))
        cluster.run_admin_command("verify").check_returncode()  # Takes a checkpoint.
        time.sleep(3)  # Lets the merges end.
        connection = Connection(find_primary_address(cluster, KEY), REPLY_TIMEOUT)
        start_time, start_bytes = time.monotonic(), count_read_bytes(cluster)
        try:
            names = (
                scan_field_names(connection)
                if is_control
                else connection.execute_command("HKEYS", KEY)
            )
            outcome = f"{len(names)} names"
        except TimeoutError:
            outcome = "no reply"
        duration, read_bytes = (
            time.monotonic() - start_time,
            count_read_bytes(cluster) - start_bytes,
        )
        hash_bytes = FIELD_COUNT * VALUE_BYTES
        return int(read_bytes > MAX_READ_AMPLIFICATION * hash_bytes), (
            f"{outcome} after {duration:.1f} s; {read_bytes >> 20} MiB were read for a hash of "
            f"{hash_bytes >> 20} MiB"
        )


if __name__ == "__main__":
    run_main(check_scan)
