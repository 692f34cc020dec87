"""Promise: a full disk refuses writes, and still serves reads.

Trigger: other data fills the disks until they accept only deletions of keys. Then one field of a
large hash expires.
Expected: HGET returns the other fields. Actual: it fails, because it first has to log the removal
of the expired field. The control's field expires a day later.
"""

import shutil
import time

from disk_support import PrimaryClient
from harness.resp import ReplyError
from multi_host_cluster import MIB, MultiHostCluster, mount_disks, run_script, wait_until

FIELD_COUNT = 3000
TTL_SECONDS = 20
FREE_BYTES = 2 * MIB


def check_promise(arguments):
    disks = mount_disks(dict.fromkeys(("n1", "n2", "n3"), 128))
    with MultiHostCluster(node_flags={"--segment-size": "1MiB"}, prepare_node=disks) as cluster:
        client = PrimaryClient(cluster)
        pairs = (part for index in range(FIELD_COUNT) for part in (f"field{index}", "value"))
        client.execute_command("HSET", "hash", *pairs)
        client.execute_command("SET", "probe", "value")
        ttl_seconds = 86400 if arguments.control else TTL_SECONDS
        client.execute_command("HEXPIRE", "hash", ttl_seconds, "FIELDS", 1, "field0")
        deadline = time.monotonic() + TTL_SECONDS
        for name in cluster.seeds:
            directory = cluster.directory / name
            filler_bytes = shutil.disk_usage(directory).free - FREE_BYTES
            (directory / "other-data").write_bytes(bytes(filler_bytes))
        wait_until(
            lambda: isinstance(client.execute_command("EXPIRE", "probe", 1000), ReplyError),
            "updates are refused",
            timeout=deadline - time.monotonic() - 1,
        )
        time.sleep(max(0, deadline + 2 - time.monotonic()))
        reply = client.execute_command("HGET", "hash", "field1")
        return reply != b"value", f"HGET of a field without a TTL replied {reply!r}"


run_script(check_promise)
