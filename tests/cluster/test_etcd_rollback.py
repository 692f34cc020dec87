"""etcd's data directory is put back to a copy, while the nodes that know better are silent."""

import re
import shutil
import time
from contextlib import suppress

import pytest

from etcd_process import run_etcd_alone
from harness import ClusterClient, LocalCluster, ReplyError, wait_until

NODE_FLAGS = ("--threads", 1, "--memory", "256MiB", "--segment-size", "1MiB")


@pytest.fixture
def cluster(build):
    """Its nodes may exit, because that is how they refuse an etcd."""
    with LocalCluster(build, 3, 1, NODE_FLAGS, spare_node_count=3) as cluster:
        cluster.create_client().execute_command("SET", "cart", "old")
        cluster.run_admin_command("verify")
        yield cluster


def list_nodes_by_role(cluster):
    return cluster.get_primary(0)["node"], *(c["node"] for c in cluster.get_copies(0, "replica"))


def get_seed(cluster, name):
    return cluster.get_seeds()[cluster.node_names.index(name)]


def try_command(cluster, names, *command):
    """Returns the reply through the seeds of `names`, or None if they refuse the command."""
    seeds = [get_seed(cluster, name) for name in names]
    with ClusterClient(seeds, timeout=4) as client, suppress(ReplyError, OSError):
        return client.execute_command(*command)
    return None


def back_up_etcd(cluster):
    cluster.kill_node("etcd")
    shutil.copytree(cluster.directory / "etcd", cluster.directory / "backup")


def restore_etcd(cluster):
    shutil.rmtree(cluster.directory / "etcd")
    (cluster.directory / "backup").rename(cluster.directory / "etcd")


def replace_nodes(cluster, names):
    """Returns the new nodes once each has a complete copy."""
    replacements = [cluster.add_node() for _ in names]
    for name, replacement in zip(names, replacements, strict=True):
        seed = get_seed(cluster, replacement)
        cluster.build.run_pinkv("replace-node", name, replacement, "--seed", seed)
    wait_until(
        lambda: all("installed the checkpoint" in cluster.read_log(name) for name in replacements),
        "the new nodes have synced",
    )
    return replacements


def start_node_that_may_exit(cluster, name):
    cluster.build.run_pinkv("local", "start-node", name, "--dir", cluster.directory, check=False)


@pytest.mark.parametrize("is_paused", [False, True])
def test_replicas_that_missed_their_replacement_serve_no_outdated_value(cluster, is_paused):
    primary, *replicas = list_nodes_by_role(cluster)
    for name in replicas:
        cluster.pause_node(name)
    if not is_paused:
        for name in replicas:
            cluster.kill_node(name)
    back_up_etcd(cluster)
    with run_etcd_alone(cluster):
        new_nodes = replace_nodes(cluster, replicas)
        assert try_command(cluster, [primary], "SET", "cart", "new") is None
        status = cluster.build.run_pinkv(
            "status", "--seed", get_seed(cluster, primary), check=False
        )
        assert "recover-shard 0" in status.stdout
        for name in new_nodes:
            cluster.kill_node(name)
        cluster.wipe_node(primary)
    restore_etcd(cluster)
    with run_etcd_alone(cluster):
        for name in replicas:
            if is_paused:
                cluster.resume_node(name)
            else:
                cluster.start_node(name)
        cluster.start_node(primary)
        if not is_paused:  # Two restarted replicas cannot vouch for the wiped primary's writes.
            command = ("drain-node", primary, "--disk-lost", "--seed", get_seed(cluster, primary))
            wait_until(
                lambda: cluster.build.run_pinkv(*command, check=False).returncode == 0,
                "the node reports its missing copy",
            )
        assert wait_until(lambda: try_command(cluster, replicas, "GET", "cart"), "a read") == b"old"


def test_replica_that_logged_a_replacement_reports_the_rollback(cluster):
    primary, stopped, later = list_nodes_by_role(cluster)
    saved_records = cluster.directory / later / "metadata"
    stale_records = saved_records.read_bytes()
    cluster.kill_node(stopped)
    back_up_etcd(cluster)
    with run_etcd_alone(cluster):
        [replacement] = replace_nodes(cluster, [stopped])
        cluster.wait_until_healthy()
        cluster.kill_node(later)
        assert wait_until(lambda: try_command(cluster, [primary], "SET", "cart", "new"), "a write")
        cluster.kill_node(replacement)
        cluster.wipe_node(primary)
    # Only the shard's log is left to show the later records.
    saved_records.write_bytes(stale_records)
    restore_etcd(cluster)
    names = (stopped, later, primary)
    with run_etcd_alone(cluster):
        for name in names:
            start_node_that_may_exit(cluster, name)
        deadline = time.monotonic() + 60
        while any(map(cluster.is_running, names)):
            assert try_command(cluster, names, "GET", "cart") is None
            assert time.monotonic() < deadline
    assert re.search("etcd has lost writes: node .* reports: .*log", cluster.read_log(stopped))
