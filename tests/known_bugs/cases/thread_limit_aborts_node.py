"""A running node aborts when it cannot start one more worker thread.

Promise: no crash. The manual's container limits name no limit on tasks.
Trigger: the task limit (RLIMIT_NPROC here; likewise TasksMax or a container's pids limit) equals
the thread count of a running node. `add-shard` then makes it open copies. Requires root, to run
the node under a user id of its own.
Expected: the job waits for an existing worker, or the copy reports an error.
Actual: std::system_error escapes from WorkerPool::Submit, and the node ends with SIGABRT.
--control leaves the limit unchanged.
"""

import subprocess
import time
from pathlib import Path

from contracts_cluster import run_scenario
from verdict import IS_CONTROL

USER_OPTIONS = {"user": 61601, "group": 61601}


def check_thread_limit(cluster):
    cluster.etcd_member_count = 1
    cluster.segment_size = "1MiB"
    cluster.directory.chmod(0o777)
    cluster.start_etcd()
    cluster.initialize_cluster(shard_count=3, node_count=3)
    cluster.start_node(1, **USER_OPTIONS)
    cluster.start_node(2)
    cluster.start_node(3)
    cluster.wait_until_healthy()
    process = cluster.processes["n1"]
    thread_count = len(list(Path(f"/proc/{process.pid}/task").iterdir()))
    if not IS_CONTROL:
        arguments = ["prlimit", "--pid", str(process.pid), f"--nproc={thread_count}"]
        subprocess.run(arguments, check=True, **USER_OPTIONS)
    for _ in range(3):
        cluster.run_admin_command("add-shard")
        time.sleep(2)
    return process.poll() is not None, (
        f"n1 had {thread_count} threads; its exit status is {process.poll()}; "
        f"its log ends with {cluster.read_log('n1')[-120:]!r}"
    )


run_scenario(check_thread_limit)
