"""Promise: `recover-etcd` from all nodes' exports loses no acknowledged write.

Trigger: n1 stops by SIGTERM, and the other two copies acknowledge more writes. etcd loses its data,
and the operator follows the runbook. The nodes then start one after another, n1 first.
With --fourth-copy, n2 has crashed and was replaced by n4, so its export has an outdated copy.
With --pause, the second node freezes for 3 s just after it has confirmed the stop of n1.
Expected: the shard waits for the copies that have those writes.
The bug: n1 proved its orderly stop against the rebuilt record, and was elected with its old log.
The control stops n1 by SIGKILL.
"""

import shutil
import signal
import time

from elections_support import PartitionedCluster
from multi_host_cluster import execute_until_accepted, log_message, run_script

WRITE_COUNT = 100


def increment_counter(cluster):
    for _ in range(WRITE_COUNT):
        value = execute_until_accepted(cluster.create_client(2), 20, "INCR", "counter")
    return int(value)


def recover_etcd(cluster):
    cluster.kill_node("etcd")
    shutil.rmtree(cluster.directory / "etcd")
    export_directory = cluster.directory / "exports"
    for name in cluster.seeds:
        if cluster.is_running(name):
            cluster.processes[name].terminate()
    for name in cluster.seeds:
        cluster.processes[name].wait(60)
        flags = ["--name", name, "--data-dir", cluster.directory / name]
        cluster.run_pinkv("export-metadata", *flags, "--output-dir", export_directory)
    cluster.start_etcd()
    cluster.run_pinkv("recover-etcd", "--etcd", cluster.etcd_url, "--input-dir", export_directory)


def check_promise(arguments):
    with PartitionedCluster() as cluster:
        increment_counter(cluster)
        if arguments.fourth_copy:
            cluster.add_node()
            cluster.kill_node("n2")
            cluster.run_admin_command("replace-node", "n2", "n4", "--wait")
        time.sleep(2)
        cluster.kill_node("n1", signal.SIGKILL if arguments.control else signal.SIGTERM)
        expected_value = increment_counter(cluster)
        recover_etcd(cluster)

        cluster.start_node("n1")
        cluster.start_node("n2")
        if arguments.pause:
            deadline = time.monotonic() + 5
            while "has not been used" not in cluster.read_log("n1") and time.monotonic() < deadline:
                time.sleep(0.001)
            cluster.pause_node("n2")
            time.sleep(3)
            cluster.resume_node("n2")
        time.sleep(arguments.start_interval)
        log_message("n1 has proven its stop:", "has not been used" in cluster.read_log("n1"))
        for name in list(cluster.seeds)[2:]:
            cluster.start_node(name)
        time.sleep(5)
        value = execute_until_accepted(cluster.create_client(2), 30, "GET", "counter")
        if not isinstance(value, bytes):
            raise RuntimeError(f"the shard did not resume: {value!r}")
        return int(value) < expected_value, (
            f"INCR has acknowledged {expected_value}; GET returns {int(value)} after all nodes "
            f"have started; healthy={cluster.get_status()['healthy']}"
        )


def add_arguments(parser):
    parser.add_argument("--fourth-copy", action="store_true", help="replace n2 by n4 first")
    parser.add_argument("--start-interval", type=float, default=8, help="seconds until n3 starts")
    parser.add_argument("--pause", action="store_true", help="freeze n2 after the proof of n1")


run_script(check_promise, add_arguments)
