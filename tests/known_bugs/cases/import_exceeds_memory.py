"""O7: a node's resident size stays below `memory`, brief bursts excepted.

Trigger: six nodes with memory = 160MiB hold two shards on separate nodes. Each shard's index uses
most of that. `remove-shard 0` then moves all keys to shard 1. The control has a tenth of the keys.
Expected: the migration waits or fails, and shard 1 keeps accepting writes within its limit.
Actual: the import is not checked against the limit, so all three nodes of shard 1 exceed `memory`
at the same moment and stay above it, and the shard refuses writes.
"""

import re
import time
from pathlib import Path

from migration_support import FINISHED_STATES, MIB, Cluster, execute_checked, find_tag, run_script
from verdict import IS_CONTROL

MEMORY_BYTES = 160 * MIB
KEYS_PER_SHARD = 240_000 if IS_CONTROL else 2_400_000


def read_resident_bytes(cluster, name):
    status = Path(f"/proc/{cluster.processes[name].pid}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) * 1024


def check_promise():
    with Cluster(6, 2, {"memory": f"{MEMORY_BYTES // MIB}MiB"}) as cluster:
        for shard_id in (0, 1):
            tags = [
                find_tag(8192 * shard_id + 512 * index, 8192 * shard_id + 512 * index + 511)
                for index in range(16)
            ]
            with cluster.connect_to_primary(shard_id) as connection:
                for first in range(0, KEYS_PER_SHARD, 4000):
                    tag = tags[first // 4000 % 16]
                    execute_checked(
                        connection,
                        [
                            (
                                "MSET",
                                *(
                                    field
                                    for index in range(first, first + 4000)
                                    for field in (f"{tag}{index}", b"v")
                                ),
                            )
                        ],
                    )
        time.sleep(3)
        target_nodes = cluster.get_shard(1)["placement"]
        before = [read_resident_bytes(cluster, name) // MIB for name in target_nodes]
        operation = cluster.call_seed("REMOVE-SHARD", 0)
        deadline = time.monotonic() + 60
        while operation["state"] not in FINISHED_STATES and time.monotonic() < deadline:
            time.sleep(0.5)
            operation = cluster.get_operation(operation["id"])
        time.sleep(30)
        after = [read_resident_bytes(cluster, name) // MIB for name in target_nodes]
        with cluster.connect_to_primary(1) as connection:
            [reply] = connection.execute_pipeline([("SET", tags[0] + "new", "value")])
        return max(after) * MIB > MEMORY_BYTES, (
            f"remove-shard is {operation['state']}; resident MiB of the target's nodes: {before} "
            f"before, {after} 30 s after, limit {MEMORY_BYTES // MIB}; SET returns {str(reply)!r}"
        )


run_script(check_promise)
