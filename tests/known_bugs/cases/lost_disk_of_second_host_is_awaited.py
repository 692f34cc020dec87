"""Promise: after `drain-node NAME --disk-lost`, each shard that waits for that copy resumes with
two others.

Trigger: n1 and n2 share a host, and n3 has another. n3's machine dies, and the operator declares
its disk lost, as `status` advises.
Expected: the shard resumes on n1 and n2, or the command fails and says that it cannot help.
Actual: the command succeeds, and the shard keeps waiting for n3.
The control gives each node its own host, and crashes n1 and n2 too, so that the shard waits.
"""

import time

from elections_support import PartitionedCluster
from multi_host_cluster import log_message, run_script

TIMEOUT_SECONDS = 40


def check_promise(arguments):
    hosts = {"n1": 1, "n2": 3 if arguments.control else 1, "n3": 2}
    with PartitionedCluster(hosts=hosts) as cluster:
        cluster.measure_write_delay("key", TIMEOUT_SECONDS)
        cluster.kill_node("n3")
        if arguments.control:
            for name in ("n1", "n2"):
                cluster.kill_node(name)
            for name in ("n1", "n2"):
                cluster.start_node(name)
        time.sleep(5)
        if cluster.measure_write_delay("key", 2) is not None:
            raise RuntimeError("the shard does not wait for n3")
        log_message("before:", cluster.get_shard(0)["detail"])
        result = cluster.run_admin_command("drain-node", "n3", "--disk-lost", check=False)
        log_message(result.stdout, result.stderr)
        if result.returncode != 0:
            return False, f"the declaration was refused: {result.stderr}"
        delay = cluster.measure_write_delay("key", TIMEOUT_SECONDS)
        if delay is None:
            return True, f"no write in {TIMEOUT_SECONDS} s: {cluster.get_shard(0)['detail']}"
        return False, f"writes resumed after {delay:.1f} s"


run_script(check_promise)
