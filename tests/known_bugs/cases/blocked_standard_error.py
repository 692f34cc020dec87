"""A node whose standard error is blocked reports healthy, then hangs in its first election.

Promises: M3 (/health is 503 if the node could not join a failover), O30 (no request fails in a
rolling restart), O9 (SIGQUIT exits at once).
Trigger: the reader of one replica's standard error (journald, a container's log driver) has
stalled and the pipe is full. The primary's node then gets SIGTERM, as in a rolling restart.
Expected: the shard keeps serving with its two other copies, and SIGQUIT ends the replica's node.
Actual: the candidate blocks in write(2) on its event loop, and the shard has no primary.
--control reads the pipe.
"""

import os
import signal
import subprocess
import threading
import time
import urllib.request

from contracts_cluster import SEED_PORT, run_scenario, start_counter_writers
from verdict import IS_CONTROL

OBSERVATION_SECONDS = 25


def check_blocked_log(cluster):
    cluster.etcd_member_count = 1
    cluster.start_etcd()
    cluster.initialize_cluster(shard_count=6, node_count=3)
    read_descriptor, write_descriptor = os.pipe()
    cluster.start_process("log-reader", ["cat"], stdin=read_descriptor)
    cluster.start_node(1)
    cluster.start_node(2, stderr=write_descriptor)
    cluster.start_node(3)
    cluster.wait_until_healthy()
    writers = start_counter_writers(cluster, 6)
    if not IS_CONTROL:
        cluster.send_signal("log-reader", signal.SIGSTOP)
    # These bytes stand for the log lines that have filled the pipe since the reader stalled.
    threading.Thread(target=os.write, args=(write_descriptor, b"\n" * 2**20), daemon=True).start()
    time.sleep(5)
    is_healthy = cluster.get_status().get("healthy")
    try:
        health_code = urllib.request.urlopen(
            f"http://127.0.2.1:{SEED_PORT + 9}/health", timeout=3
        ).status
    except OSError as error:
        health_code = error
    fault_time = time.monotonic()
    cluster.send_signal("n1", signal.SIGTERM)
    time.sleep(OBSERVATION_SECONDS)
    gaps = [round(writer.get_longest_gap(fault_time), 1) for writer in writers]
    cluster.send_signal("n2", signal.SIGQUIT)
    try:
        cluster.processes["n2"].wait(10)
        has_exited = True
    except subprocess.TimeoutExpired:
        has_exited = False
    return max(gaps) > 10 or not has_exited, (
        f"before SIGTERM: healthy={is_healthy}, n2 /health={health_code}; longest time without an "
        f"acknowledged write per shard in {OBSERVATION_SECONDS} s: {gaps} s; "
        f"n2 exited within 10 s of SIGQUIT: {has_exited}"
    )


run_scenario(check_blocked_log)
