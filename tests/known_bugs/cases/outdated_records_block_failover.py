"""Promise: a failover needs no etcd if all but one of three voters are connected and caught up, the
candidate reaches most nodes, and no membership change is unfinished.

Trigger: five nodes reach each other, but those of the two replicas cannot reach etcd. One replica
pauses for 5 s, so it is demoted, catches up and is promoted again. Then the primary is killed.
Expected: the replicas elect one of them. Actual: their logs show a later version of the unchanged
voters than their records, so they wait for etcd, although two other nodes have that version.
The control omits the pause.
"""

import time

from elections_support import PartitionedCluster
from multi_host_cluster import run_script, wait_until

TIMEOUT_SECONDS = 30


def count_voters(cluster):
    return sum(member["is_voter"] for member in cluster.read_record("shards/0")["members"])


def check_promise(arguments):
    with PartitionedCluster(node_count=5) as cluster:
        primary, *replicas = cluster.list_roles()
        cluster.drop_links([(name, "etcd") for name in replicas])
        if not arguments.control:
            cluster.pause_node(replicas[0])
            time.sleep(5)
            wait_until(lambda: count_voters(cluster) == 2, f"{replicas[0]} is demoted")
            cluster.resume_node(replicas[0])
        wait_until(lambda: count_voters(cluster) == 3, "the shard has three voters")
        time.sleep(5)
        if not all(copy["caught_up"] for copy in cluster.get_copies(0)):
            raise RuntimeError(f"a copy has not caught up: {cluster.get_copies(0)}")
        cluster.kill_node(primary)
        delay = cluster.measure_write_delay("key", TIMEOUT_SECONDS)
        if delay is None:
            return True, f"no write in {TIMEOUT_SECONDS} s: {cluster.get_shard(0)['detail']}"
        return False, f"writes resumed after {delay:.1f} s"


run_script(check_promise)
