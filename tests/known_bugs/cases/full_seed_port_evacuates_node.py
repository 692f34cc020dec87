"""A healthy node whose seed port has 10,000 idle clients is declared lost, and its copies move
away.

Promises: O19 (only a silent or isolated node has its copies rebuilt), C10 (10,000 connections per
port are allowed), M11 (each abnormal state has a line in `status` and the log).

Trigger: 10,000 idle connections to the seed port of one of four nodes, with `--repair-delay 5s`.
Control: 9,900 connections.

Expected: the node stays up and keeps its copies.
Actual: the probes of the other nodes are refused like clients, and no log line names that cause.
"""

import resource
import socket
import time

from guard_support import create_cluster, run_check
from verdict import BUG_SHOWS, IS_CONTROL, PROMISE_HOLDS


def check_promise():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with create_cluster("--repair-delay", "5s", node_count=4) as cluster:
        shard_id = cluster.find_shard(0)
        node_name = cluster.get_primary(shard_id)["node"]
        host, _, port = cluster.get_seeds()[cluster.node_names.index(node_name)].rpartition(":")
        connections = [
            socket.create_connection((host, int(port)), 10)
            for _ in range(9_900 if IS_CONTROL else 10_000)
        ]
        time.sleep(25)
        copy_nodes = [copy["node"] for copy in cluster.get_copies(shard_id)]
        summary = cluster.run_admin_command("status").stdout.splitlines()[0]
        for connection in connections:
            connection.close()
    return (
        PROMISE_HOLDS if node_name in copy_nodes else BUG_SHOWS,
        f"{len(connections)} connections to {node_name}; copies on {copy_nodes}; {summary}",
    )


run_check(check_promise)
