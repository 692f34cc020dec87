"""Idle TCP connections to a peer port, without any secret, keep a shard from electing a primary.

Promises: K2 (failover within a second), G14, S2 (peer ports need the cluster secret).

Trigger: 2,000 connections are opened to the peer port of each replica and send nothing. Then the
primary is killed. With --one-replica only one replica gets them.
Control: the same connections go to the replicas' client ports.

Expected: a write succeeds within 5 s of the kill.
Actual: the port admits 256 connections per 5 s in arrival order, so election requests time out
until the backlog is empty.
"""

import os
import resource
import signal
import socket
import sys
import time

from guard_support import create_cluster, run_check
from harness.resp import ReplyError
from verdict import BUG_SHOWS, IS_CONTROL, PROMISE_HOLDS

MAX_OUTAGE_SECONDS = 5
CONNECTION_COUNT = 2000


def check_promise():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    os.environ.update(PINKV_ADMIN_PASSWORD="a" * 32, PINKV_CLUSTER_SECRET="s" * 32)
    with create_cluster() as cluster:
        shard_id = cluster.find_shard(0)
        primary = cluster.get_primary(shard_id)
        replicas = cluster.get_copies(shard_id, "replica")
        connections = []
        for replica in replicas[:1] if "--one-replica" in sys.argv else replicas:
            host, _, client_port = replica["address"].rpartition(":")
            endpoint = (host, int(client_port) + (0 if IS_CONTROL else 1))
            connections += [socket.create_connection(endpoint, 5) for _ in range(CONNECTION_COUNT)]
        os.kill(cluster.get_pid(primary["node"]), signal.SIGKILL)
        kill_time = time.monotonic()
        client = cluster.create_client()
        while time.monotonic() < kill_time + 90:
            try:
                client.execute_command("SET", "key", 1)
                break
            except (OSError, ReplyError):
                time.sleep(0.05)
        outage_seconds = time.monotonic() - kill_time
    return (
        BUG_SHOWS if outage_seconds > MAX_OUTAGE_SECONDS else PROMISE_HOLDS,
        f"idle_connections={len(connections)}; the first write succeeded {outage_seconds:.1f} s "
        "after the primary was killed",
    )


run_check(check_promise)
