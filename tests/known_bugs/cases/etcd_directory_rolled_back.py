"""Promises O26 (with an older etcd, nodes refuse to start) and B1.

Trigger: both replicas stop, and etcd's directory is copied. The shard moves to new nodes and
acknowledges a write. The former primary loses its disk. The new nodes are paused, etcd's directory
is rolled back, and the three old nodes start.
Expected: they refuse that etcd, or serve the write.
Actual: they elect a second primary, which lacks the write.
The control pauses no node, so the new nodes report the rollback.
"""

import shutil
import time

from harness.resp import ClusterClient
from multi_host_cluster import MultiHostCluster, execute_until_accepted, run_script


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        directory = cluster.directory
        cluster.create_client().execute_command("SET", "cart", "old")
        primary = cluster.get_primary(0)["node"]
        replicas = [copy["node"] for copy in cluster.get_copies(0, "replica")]
        old_nodes = [*replicas, primary]
        time.sleep(1)
        for name in [*replicas, "etcd"]:
            cluster.kill_node(name)
        shutil.copytree(directory / "etcd", directory / "backup")
        cluster.start_etcd()
        for name in old_nodes:
            flags = [] if name == replicas[0] else ["--wait"]
            cluster.run_admin_command("replace-node", name, cluster.add_node(), *flags)
        cluster.create_client().execute_command("SET", "cart", "new")
        if not arguments.control:
            for name in set(cluster.seeds) - set(old_nodes):
                cluster.pause_node(name)
        for name in (primary, "etcd"):
            cluster.kill_node(name)
            shutil.rmtree(directory / name)
        (directory / "backup").rename(directory / "etcd")
        cluster.start_etcd()
        time.sleep(3)
        for name in old_nodes:
            cluster.start_node(name)
        time.sleep(8)
        seeds = [cluster.seeds[name] for name in replicas if cluster.is_running(name)]
        if not seeds:
            return False, cluster.read_log(replicas[0]).splitlines()[-1]
        value = execute_until_accepted(ClusterClient(seeds, 10), 20, "GET", "cart")
        return value == b"old", f"GET through {replicas} returned {value!r}"


run_script(check_promise)
