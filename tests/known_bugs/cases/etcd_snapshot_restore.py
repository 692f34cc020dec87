"""Promises O26 (with an older etcd, nodes refuse to start) and B1.

Trigger: both replicas (A, B) stop, and etcd is snapshotted. `replace-node` moves the shard from
A and B to new nodes, and more writes are acknowledged. The former primary's machine is then
reinstalled with an empty disk. etcd is restored from the snapshot, and A, B and the reinstalled
node start.
Expected: they refuse the older etcd, or serve every acknowledged write.
Actual: they elect a second primary, which lacks the later writes, and `status` is healthy.
The control restarts etcd with its own data.
"""

import shutil
import time

from harness.resp import ClusterClient, ReplyError
from multi_host_cluster import MultiHostCluster, log_message, run_script


def check_promise(arguments):
    with MultiHostCluster() as cluster:
        [shard_id] = cluster.list_shard_ids()
        cluster.create_client().execute_command("SET", "cart", "old")
        primary = cluster.get_primary(shard_id)["node"]
        replicas = [copy["node"] for copy in cluster.get_copies(shard_id, "replica")]
        time.sleep(1)
        for name in replicas:
            cluster.kill_node(name)
        snapshot_path = cluster.directory / "snapshot.db"
        cluster.run_etcdctl("snapshot", "save", snapshot_path)
        for name in [*replicas, primary]:
            cluster.run_admin_command(
                "replace-node",
                name,
                cluster.add_node(),
                *(["--wait"] if name != replicas[0] else []),
            )
        current_client = cluster.create_client()
        current_client.execute_command("SET", "cart", "new")
        cluster.kill_node(primary)
        shutil.rmtree(cluster.directory / primary)
        cluster.kill_node("etcd")
        if not arguments.control:
            shutil.rmtree(cluster.directory / "etcd")
            cluster.run_etcdctl(
                "snapshot",
                "restore",
                snapshot_path,
                "--data-dir",
                cluster.directory / "etcd",
                "--initial-cluster",
                f"default={cluster.etcd_peer_url}",
                "--initial-advertise-peer-urls",
                cluster.etcd_peer_url,
            )
        cluster.start_etcd()
        for name in [*replicas, primary]:
            cluster.start_node(name)
        time.sleep(8)
        seeds = [cluster.seeds[name] for name in replicas if cluster.is_running(name)]
        if not seeds:
            return False, "the stale nodes refused to start"
        log_message(cluster.run_pinkv("status", "--seed", seeds[0], check=False).stdout)
        try:
            value = ClusterClient(seeds, 20).execute_command("GET", "cart")
        except ReplyError as error:
            return False, f"the stale nodes refuse requests: {error}"
        return value != b"new", (
            f"GET cart through {replicas} returned {value}; the current "
            f"primary returns {current_client.execute_command('GET', 'cart')}"
        )


run_script(check_promise)
