"""Promise: writes resume 0.3 s after a primary is killed.

Trigger: one replica is paused during an outage of etcd, and so stays a voter. Both resume, and the
replica stores the whole log, but has not applied it yet. Then the primary is killed.
Expected: the other replica, which has applied everything, takes over.
Actual: the lagging one wins, and the shard is down until it has replayed its backlog.
The control pauses the other replica, which is not the preferred successor.
"""

import random
import time
from contextlib import suppress

from harness.resp import ReplyError, encode_request
from multi_host_cluster import MultiHostCluster, log_message, run_script, wait_until
from verdict import INCONCLUSIVE

COMMAND_COUNT = 5000
MAX_OUTAGE_SECONDS = 3


def get_backlogs(cluster):
    copies = cluster.get_copies(0, "replica")
    return {
        c["node"]: c["end_address"] - c["applied_address"] for c in copies if "end_address" in c
    }


def check_promise(arguments):
    with MultiHostCluster() as cluster:
        connection, primary = cluster.connect_to_primary(0), cluster.get_primary(0)["node"]
        node = sorted(get_backlogs(cluster))[1 if arguments.control else 0]
        members = [
            part for _ in range(1000) for part in (random.getrandbits(40), random.randbytes(16))
        ]
        request = encode_request("ZADD", "z000000", *members)
        # Without etcd, the paused replica keeps its vote for long enough on a busy machine.
        cluster.pause_node("etcd")
        cluster.pause_node(node)
        for index in range(COMMAND_COUNT):
            connection.socket.sendall(request.replace(b"z000000", b"z%06d" % index, 1))
            if connection.read_reply() != 1000:
                return INCONCLUSIVE, "a ZADD failed"
        cluster.resume_node(node)
        wait_until(
            lambda: all(c["lag_bytes"] == 0 for c in cluster.get_copies(0, "replica")),
            "the replicas have the log",
        )
        cluster.resume_node("etcd")
        backlogs = get_backlogs(cluster)
        log_message(f"unapplied bytes: {backlogs}")
        cluster.kill_node(primary)
        start_time = time.monotonic()
        while time.monotonic() - start_time < 120:
            with (
                suppress(OSError, ReplyError, IndexError),
                cluster.connect_to_primary(0, 2) as connection,
            ):
                connection.execute_command("SET", "probe", 1)
                break
            time.sleep(0.2)
        seconds = time.monotonic() - start_time
        winner = cluster.get_primary(0)["node"]
        evidence = f"unapplied bytes {backlogs}; {winner} took a write after {seconds:.1f} s"
        return seconds > MAX_OUTAGE_SECONDS, evidence


run_script(check_promise)
