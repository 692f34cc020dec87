"""Promise: a failover needs no etcd if two of three voters are caught up and the candidate reaches
most nodes.

Trigger: in a cluster of four nodes, two machines die one after the other. As the runbook says, each
is repaired after `repair-delay`, and gets a successor with a new name. `status` is healthy. Then
etcd stops and the primary is killed, which leaves three of the cluster's four machines.
Expected: the replicas elect one of them, or `status` has warned. Actual: the two dead machines
still count as nodes, so the shard waits for etcd.
The control also runs `drain-node` for each dead machine.
"""

import time

from elections_support import PartitionedCluster
from multi_host_cluster import log_message, run_script, wait_until

TIMEOUT_SECONDS = 30


def check_promise(arguments):
    with PartitionedCluster(node_count=4, node_flags={"--repair-delay": "4s"}) as cluster:
        for _ in range(2):
            dead = cluster.list_roles()[1]
            cluster.kill_node(dead)
            wait_until(
                lambda dead=dead: all(copy["node"] != dead for copy in cluster.get_copies(0)),
                f"the copy on {dead} is rebuilt",
            )
            cluster.add_node()
            if arguments.control:
                cluster.run_admin_command("drain-node", dead, "--wait")
            cluster.wait_until_healthy()
        time.sleep(5)
        status = cluster.get_status()
        log_message(cluster.run_admin_command("status").stdout.splitlines()[0])
        if status["conditions"] or not status["healthy"]:
            return False, f"status warns: {status['conditions']}"
        primary = cluster.list_roles()[0]
        cluster.kill_node("etcd")
        cluster.kill_node(primary)
        delay = cluster.measure_write_delay("key", TIMEOUT_SECONDS)
        if delay is None:
            return True, f"no write in {TIMEOUT_SECONDS} s: {cluster.get_shard(0)['detail']}"
        return False, f"writes resumed after {delay:.1f} s"


run_script(check_promise)
