"""One loop turn reads 512 KiB from each of up to 4,096 connections, uncharged and without a yield.

Promises: C21 (heartbeats stay on time under any load), C11 (only buffers under 64 KiB are not
charged), O7 (the resident size stays below `memory`).

Trigger: 1,500 connections each send one pipeline of 700 SETs with values of 1,000 bytes.
With --unauthenticated the cluster has passwords, and the connections do not log in.
Control: 100 connections send such pipelines, 15 each, for at most 10 s.

Expected: no failover, and a peak resident size below `--memory 512MiB`.
Actual: the event loop stops for about 1 s, the primary is deposed, and the node has 1.1 GiB.
"""

import os
import resource
import sys
import time

from guard_support import LatencyMonitor, create_cluster, get_epochs, read_memory_mib, run_check
from harness.resp import Connection, encode_request
from verdict import BUG_SHOWS, IS_CONTROL, PROMISE_HOLDS

MEMORY_MIB = 512
PIPELINE_COUNT = int(os.environ.get("PIPELINE_COUNT", 1500))


def check_promise():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    if "--unauthenticated" in sys.argv:
        os.environ.update(PINKV_ADMIN_PASSWORD="a" * 32, PINKV_CLUSTER_SECRET="s" * 32)
    pipeline = b"".join(encode_request("SET", f"key{index}", "v" * 1000) for index in range(700))
    with create_cluster("--memory", f"{MEMORY_MIB}MiB", thread_count=2) as cluster:
        primary = cluster.get_primary(cluster.find_shard(0))
        initial_epochs = get_epochs(cluster)
        connection_count = 100 if IS_CONTROL else PIPELINE_COUNT
        connections = [
            Connection(primary["address"], environment={}) for _ in range(connection_count)
        ]
        with LatencyMonitor(primary["address"]) as monitor:
            deadline = time.monotonic() + 10
            for index in range(PIPELINE_COUNT):
                client = connections[index % connection_count].socket
                client.settimeout(max(deadline - time.monotonic(), 0.001))
                try:
                    client.sendall(pipeline)
                except OSError:  # Backpressure until the deadline, or a failover.
                    break
            time.sleep(3)
        epochs = get_epochs(cluster)
        peak_mib = read_memory_mib(cluster.get_pid(primary["node"]))
        for connection in connections:
            connection.close()
    return (
        BUG_SHOWS if epochs != initial_epochs or peak_mib > MEMORY_MIB else PROMISE_HOLDS,
        f"connections={connection_count}, epochs {initial_epochs} -> {epochs}, "
        f"max_ping={monitor.max_latency * 1000:.0f} ms, peak_resident={peak_mib} MiB",
    )


run_check(check_promise)
