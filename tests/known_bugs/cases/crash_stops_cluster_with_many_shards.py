"""K2, G14, C21, O4: after one node's crash every shard serves again, with any valid shard count.

Trigger: an idle cluster of 1024 shards on 4 nodes with 2 threads each; one node is killed.
SHARD_COUNT, NODE_COUNT and THREAD_COUNT override these. It needs ports 30000-31999 and 10 GB of
disk. The control kills no node.
Expected: a write to each of 32 sampled shards succeeds within seconds.
Actual: choosing successors saturates the event loops, healthy primaries are deposed too, and the
cluster does not recover within 45 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.resp import ClusterClient, ReplyError
from scale_support import Cluster, find_tag, run_script
from verdict import IS_CONTROL

SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 1024))
NODE_COUNT = int(os.environ.get("NODE_COUNT", 4))
THREAD_COUNT = int(os.environ.get("THREAD_COUNT", 2))
TIMEOUT = int(os.environ.get("TIMEOUT", 45))
MAX_OUTAGE_SECONDS = 10
os.environ.setdefault("PINKV_PORT_RANGE", "30000-30099")


def check_promise():
    with Cluster(NODE_COUNT, SHARD_COUNT, {"threads": THREAD_COUNT}) as cluster:
        keys = [find_tag(first, first + 15) for first in range(0, 16384 - 15, 528)]

        def try_write(key):
            try:
                with ClusterClient(cluster.get_seeds()[1:], timeout=2) as client:
                    return client.execute_command("SET", key, "value") == "OK"
            except (OSError, ReplyError):
                return False

        def count_writable_shards():
            with ThreadPoolExecutor(len(keys)) as executor:
                return sum(executor.map(try_write, keys))

        time.sleep(5)
        if count_writable_shards() != len(keys) or not cluster.is_healthy():
            raise RuntimeError("the cluster does not serve before the crash")
        if IS_CONTROL:
            time.sleep(20)
        else:
            cluster.kill_process("n1")
        start_time = time.monotonic()
        counts = [count_writable_shards()]
        while counts[-1] < len(keys) and time.monotonic() < start_time + TIMEOUT:
            counts.append(count_writable_shards())
        outage_seconds = time.monotonic() - start_time
        result = cluster.run_admin_command("status", check=False)
        return outage_seconds > MAX_OUTAGE_SECONDS, (
            f"{SHARD_COUNT} shards; writable of {len(keys)} sampled shards over "
            f"{outage_seconds:.1f} s: "
            f"{counts}; status: {(result.stdout + result.stderr).splitlines()[0]}"
        )


run_script(check_promise)
