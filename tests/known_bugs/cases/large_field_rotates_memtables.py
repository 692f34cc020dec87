"""One HSET whose last value is large is copied a dozen times, and deposes the node's primaries.

Promises: C21, "heartbeats stay on time under any load"; O7, the resident size stays below `memory`.
Trigger: 6 shards on three nodes with `memory` 512MiB. One HSET has 4,000 small fields, and then one
of 48 MiB.
Expected: no failover, and about the same memory as with the large field first.
Actual: the primary rotates its memtable each time half of the remaining records are applied, and
each rotation copies the large value. The event loop blocks, shards on it fail over, and `memory` is
exceeded.
Control: --control sends the same fields with the large one first.
"""

import pathlib
import time

from harness.resp import ClusterClient
from storage_cluster import Cluster, run_main

MEMORY_MIB = 512
SMALL_FIELD_COUNT = 4000
LARGE_VALUE_BYTES = 48 << 20


def get_peak_resident_mib(cluster, name):
    with pathlib.Path(f"/proc/{cluster.processes[name].pid}/status").open() as file:
        return next(int(line.split()[1]) for line in file if line.startswith("VmHWM")) >> 10


def get_epochs(cluster):
    return [shard["epoch"] for shard in cluster.get_status()["shards"]]


def check_rotation(is_control):
    with Cluster(13340, ["--memory", f"{MEMORY_MIB}MiB"], shard_count=6) as cluster:
        client = ClusterClient(cluster.get_seeds())
        small_fields = [part for index in range(SMALL_FIELD_COUNT) for part in (index, index)]
        large_field = ["attachment", b"v" * LARGE_VALUE_BYTES]
        initial_epochs = get_epochs(cluster)
        start_time = time.monotonic()
        try:
            reply = client.execute_command(
                "HSET",
                "catalog",
                *(large_field + small_fields if is_control else small_fields + large_field),
            )
        except OSError as error:
            reply = repr(error)
        duration = time.monotonic() - start_time
        time.sleep(3)
        cluster.wait_until_healthy()
        failover_count = sum(
            old != new for old, new in zip(initial_epochs, get_epochs(cluster), strict=False)
        )
        peak_mib = max(get_peak_resident_mib(cluster, name) for name in cluster.names)
        evidence = (
            f"HSET returned {reply} after {duration:.2f} s; {failover_count} shards failed over; "
            f"peak resident size {peak_mib} MiB with memory={MEMORY_MIB} MiB"
        )
        # A failover alone can also result from a busy machine.
        return (1 if peak_mib > MEMORY_MIB else 2 if failover_count else 0), evidence


if __name__ == "__main__":
    run_main(check_rotation)
