"""Promise G14: a shard serves while its primary and one other copy reach each other.

Trigger: a replica is down until the log no longer continues its copy. The other replica fails, and
the first returns. Its disk has room for a new copy only without the old one.
Expected: the shard accepts a write. Actual: the old copy is kept until two voters have verified
their files, so the shard waits for the failed one. The control has room for both copies.
"""

import os
import time

from multi_host_cluster import (
    MultiHostCluster,
    execute_until_accepted,
    mount_disks,
    run_script,
    wait_until,
)

KEY_COUNT = 600
VALUE_BYTES = 100_000


def write_keys(cluster):
    with cluster.create_client() as client:
        for index in range(KEY_COUNT):
            client.execute_command("SET", f"cart{index}", os.urandom(VALUE_BYTES))
    time.sleep(5)


def check_promise(arguments):
    flags = {"--segment-size": "1MiB", "--lease-cap": "4MiB", "--checkpoint-interval": "2s"}
    prepare_node = mount_disks({"n3": 300 if arguments.control else 110})
    with MultiHostCluster(node_flags=flags, prepare_node=prepare_node) as cluster:
        write_keys(cluster)
        cluster.wait_until_healthy()
        cluster.kill_node("n3")
        wait_until(lambda: cluster.get_copies(0, "learner"), "n3 is demoted")
        write_keys(cluster)
        cluster.kill_node(cluster.get_copies(0, "replica")[0]["node"])
        cluster.start_node("n3")
        wait_until(lambda: "needs a full sync" in cluster.read_log("n3"), "n3 starts a full sync")
        reply = execute_until_accepted(cluster.create_client(timeout=10), 60, "SET", "probe", "1")
        details = [operation["detail"] for operation in cluster.get_status()["operations"]]
        return isinstance(reply, Exception), f"SET returned {reply!r}; {details}"


run_script(check_promise)
