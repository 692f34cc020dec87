"""A running node writes an operation into an etcd that holds another cluster.

Promise (O26): with an empty or foreign etcd, a node keeps serving "without acting on etcd's records
or writing any".
Trigger: the seed is paused while `remove-shard` samples the load, and etcd is replaced by a new one
in which `pinkv init` has run.
Expected: the new etcd gets no operation. Actual: it gets the remove-shard operation and its
counter.
With --control no command is running.
"""

import shutil
import signal
import time

from operator_cluster import Cluster, run_check

ATTEMPT_COUNT = 5


def list_written_operations(is_control):
    with Cluster(node_count=7, shard_count=2) as cluster:
        if not is_control:
            cluster.start_admin_command("remove-shard", 1, seeds=[cluster.get_seed("n7")])
        time.sleep(0.5)
        cluster.send_signal("n7", signal.SIGSTOP)
        cluster.stop_process("etcd")
        shutil.rmtree(cluster.directory / "etcd")
        cluster.start_etcd()
        cluster.initialize_cluster(3)
        time.sleep(1)
        cluster.send_signal("n7", signal.SIGCONT)
        time.sleep(2)
        return cluster.run_etcdctl(
            "get", "--prefix", "--keys-only", "/pinkv/operation"
        ).stdout.split()


def check_promise(is_control):
    for attempt in range(1, ATTEMPT_COUNT + 1):
        if keys := list_written_operations(is_control):
            return True, f"in attempt {attempt}, the other cluster's etcd got {keys}"
    return False, f"no operation was written in {ATTEMPT_COUNT} attempts"


if __name__ == "__main__":
    run_check(check_promise)
