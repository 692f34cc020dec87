"""Promises: a handover among three caught-up voters needs no etcd, and a primary with a very slow
disk hands over within about 2 s.

Trigger: etcd exceeds its quota (alarm NOSPACE), so it answers reads and refuses writes. Then the
primary's disk hangs.
Expected: a replica takes over, as it does while etcd is down. Actual: every attempt fails at the
reservation, so the shard accepts no write until the disk or etcd recovers.
The control kills etcd instead of exhausting its quota.
"""

import os
import time

from elections_support import PartitionedCluster, freeze_disk, mount_ext4_disk
from multi_host_cluster import run_script

TIMEOUT_SECONDS = 30


def check_promise(arguments):
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(2 << 20)
    with PartitionedCluster(prepare_node=mount_ext4_disk) as cluster:
        primary = cluster.list_roles()[0]
        cluster.measure_write_delay("key", TIMEOUT_SECONDS)
        if arguments.control:
            cluster.kill_node("etcd")
        else:
            cluster.exhaust_etcd_quota()
        time.sleep(8)
        if cluster.measure_write_delay("key", 5) is None:
            raise RuntimeError("the shard accepted no write before the fault")
        with freeze_disk(cluster, primary):
            delay = cluster.measure_write_delay("key", TIMEOUT_SECONDS)
        if delay is None:
            return True, f"no write in {TIMEOUT_SECONDS} s while only the disk of {primary} hung"
        return False, f"writes resumed after {delay:.1f} s"


run_script(check_promise)
