"""Promises: a handover among three caught-up voters needs no etcd, and a primary with a very slow
disk hands over within about 2 s.

Trigger: the nodes of both replicas cannot reach etcd for 25 s, while that of the primary can. All
nodes reach each other. Then the primary's disk hangs.
Expected: a replica takes over, as it does if no node reaches etcd. Actual: both refuse each
request to take over, so the shard accepts no write until the disk or their link to etcd recovers.
The control cuts all three nodes off from etcd.
"""

import time

from elections_support import PartitionedCluster, freeze_disk, mount_ext4_disk
from multi_host_cluster import run_script

TIMEOUT_SECONDS = 30


def check_promise(arguments):
    with PartitionedCluster(prepare_node=mount_ext4_disk) as cluster:
        primary, *replicas = cluster.list_roles()
        names = [primary, *replicas] if arguments.control else replicas
        cluster.drop_links([(name, "etcd") for name in names])
        time.sleep(25)
        if cluster.measure_write_delay("key", 5) is None:
            raise RuntimeError("the shard accepted no write before the disk hung")
        if cluster.get_primary(0)["node"] != primary:
            raise RuntimeError(f"{primary} is no longer the primary")
        with freeze_disk(cluster, primary):
            delay = cluster.measure_write_delay("key", TIMEOUT_SECONDS)
        if delay is None:
            return True, f"no write in {TIMEOUT_SECONDS} s while only the disk of {primary} hung"
        return False, f"writes resumed after {delay:.1f} s"


run_script(check_promise)
