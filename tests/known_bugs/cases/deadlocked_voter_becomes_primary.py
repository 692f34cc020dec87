"""Promise: a shard serves while two voters reach each other.

Trigger: one replica is paused during an outage of etcd, and so stays a voter. While it catches up,
one bit flips in each of a few new range files, and its applier deadlocks with the repair (bug 453).
Then the primary is killed.
Expected: the intact replica takes over, or the damaged one serves.
Actual: the damaged voter wins the election, never ends its replay, and never hands over.
The control flips no bit.
"""

import time

from multi_host_cluster import (
    MultiHostCluster,
    execute_until_accepted,
    log_message,
    run_script,
    wait_until,
)
from range_damage import damage_new_files, write_fields

BACKLOG_MIB = 100
OUTAGE_TIMEOUT_SECONDS = 30


def get_copy(cluster, node):
    return next(copy for copy in cluster.get_copies(0) if copy["node"] == node)


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--memory": "48MiB", "--segment-size": "1MiB"}) as cluster:
        write_fields(cluster, 10)
        primary = cluster.get_primary(0)["node"]
        node = min(copy["node"] for copy in cluster.get_copies(0, "replica"))
        directory = cluster.get_copy_directory(node, 0)
        known_paths = set(directory.glob("*.range"))
        cluster.pause_node("etcd")
        cluster.pause_node(node)
        write_fields(cluster, BACKLOG_MIB)
        cluster.resume_node(node)
        damaged_count = 0 if arguments.control else damage_new_files(directory, known_paths)
        wait_until(lambda: get_copy(cluster, node)["lag_bytes"] == 0, "the replica has the log")
        cluster.resume_node("etcd")
        time.sleep(8)
        log_message(f"flipped {damaged_count} bits;", get_copy(cluster, node))
        cluster.kill_node(primary)
        client = cluster.create_client(timeout=2)
        reply = execute_until_accepted(client, OUTAGE_TIMEOUT_SECONDS, "SET", "probe", 1)
        return reply != "OK", f"SET replied {reply!r}; {cluster.get_shard(0)['detail']}"


run_script(check_promise)
