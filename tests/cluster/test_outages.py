"""Restarts while etcd is down, and the return of a site without one of its machines."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from harness import ReplyError, wait_until


def wait_for_reply(cluster, *command):
    def execute_command():
        with suppress(ReplyError, OSError), cluster.create_client() as client:
            return client.execute_command(*command)
        return None

    return wait_until(execute_command, f"the shard answers {command[0]}")


def count_caught_up_copies(cluster):
    return sum(copy["caught_up"] for copy in cluster.get_copies(0))


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_replicas_restart_in_turn_without_etcd(start_cluster, signal_number):
    cluster = start_cluster(shard_count=1)
    replicas = [copy["node"] for copy in cluster.get_copies(0, "replica")]
    wait_until(
        lambda: all(
            b'"min_format_level":6' in path.read_bytes()
            for path in cluster.directory.glob("n*/metadata")
        ),
        "the nodes have saved the records",
    )
    cluster.kill_node("etcd")
    for index, name in enumerate(replicas):
        cluster.kill_node(name, signal_number)
        assert wait_for_reply(cluster, "SET", "cart", index) == "OK"
        cluster.start_node(name)
        wait_until(lambda: count_caught_up_copies(cluster) == 3, f"{name} has caught up")
        assert "starting without etcd" in cluster.read_log(name)
    cluster.start_cluster()
    assert wait_for_reply(cluster, "GET", "cart") == b"1"


def test_declaration_of_a_lost_disk_resumes_all_of_its_shards(start_cluster):
    cluster = start_cluster(node_count=4, shard_count=4)
    keys = [f"cart{index}" for index in range(50)]
    for key in keys:
        wait_for_reply(cluster, "SET", key, key)
    for stop_node in (cluster.pause_node, cluster.kill_node):
        for name in cluster.node_names:
            stop_node(name)
    for name in ("n1", "n2", "n3"):
        cluster.start_node(name)
    wait_until(
        lambda: (
            "drain-node n4 --disk-lost" in cluster.run_admin_command("status", check=False).stdout
        ),
        "status names the command",
    )
    cluster.run_admin_command("drain-node", "n4", "--disk-lost", "--wait")
    cluster.wait_until_healthy()
    assert [wait_for_reply(cluster, "GET", key).decode() for key in keys] == keys


def test_two_copies_resume_after_an_orderly_stop_without_the_third(start_cluster):
    cluster = start_cluster(shard_count=1)
    assert wait_for_reply(cluster, "SET", "cart", "new") == "OK"
    for name in cluster.node_names:
        cluster.pause_node(name)
    cluster.kill_node("n3")
    with ThreadPoolExecutor() as executor:
        for name in ("n1", "n2"):
            executor.submit(cluster.kill_node, name, signal.SIGTERM)
        for name in ("n1", "n2"):
            cluster.resume_node(name)
    for name in ("n1", "n2"):
        cluster.start_node(name)
    assert wait_for_reply(cluster, "GET", "cart") == b"new"
    assert "not been used since an orderly stop" in cluster.read_log("n1") + cluster.read_log("n2")
