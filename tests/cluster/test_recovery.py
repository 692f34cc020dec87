"""Data after restarts and node losses, on primaries and on replicas."""

import shutil

import pytest

from harness import Connection, ReplyError, wait_until

DATASET_FLAGS = ("--keys=10000", "--members=20000", "--connections=8", "--threads=1")


@pytest.mark.smoke
def test_local_down_and_up_keep_the_data(cluster):
    flags = (*DATASET_FLAGS, f"--model-file={cluster.directory / 'model'}", "--warmup=0")
    cluster.start_load(*flags, "--duration=3s", "--rate=2000").wait_for_report()
    cluster.stop_cluster()
    assert not any(map(cluster.is_running, [*cluster.node_names, "etcd"]))
    cluster.start_cluster()
    assert cluster.start_load(*flags, "--duration=0").wait_for_report()["read_back"] == "complete"
    cluster.run_admin_command("verify")


@pytest.mark.parametrize("fault", ["kill_node", "wipe_node"])
@pytest.mark.smoke
def test_primary_fails_under_load_and_returns(cluster, fault):
    load = cluster.start_load(*DATASET_FLAGS, "--duration=1h", "--rate=2000", "--replica-reads")
    load.wait_for_measurement()
    node = cluster.get_primary(0)["node"]
    getattr(cluster, fault)(node)
    wait_until(lambda: cluster.get_primary(0)["node"] != node, "another copy is primary")
    cluster.start_node(node)
    cluster.wait_until_healthy()
    # The read-back is then answered by the copy that failed.
    cluster.run_admin_command("failover", "--shard", 0, "--to-node", node)
    assert load.stop_load()["timeouts"] == 0
    cluster.run_admin_command("verify")


def test_replica_reads_need_readonly_and_see_every_acknowledged_write(start_cluster):
    cluster = start_cluster(shard_count=1)
    client = cluster.create_client()
    redirect = f"MOVED [0-9]+ {cluster.get_primary(0)['address']}"
    for copy in cluster.get_copies(0, "replica"):
        with Connection(copy["address"]) as replica:
            with pytest.raises(ReplyError, match=redirect):
                replica.execute_command("GET", "counter")
            replica.execute_command("READONLY")
            for _ in range(200):
                count = client.execute_command("INCR", "counter")
                assert int(replica.execute_command("GET", "counter")) == count
            with pytest.raises(ReplyError, match=redirect):
                replica.execute_command("INCR", "counter")


def test_keys_expire_on_every_copy_and_deadlines_survive_a_restart(start_cluster):
    cluster = start_cluster(shard_count=1)
    client = cluster.create_client()
    client.execute_command("SET", "long-lived", "value", "EX", 86400)
    deadline = client.execute_command("PEXPIRETIME", "long-lived")
    client.execute_command("SET", "session", "value", "PX", 200)
    client.execute_command("ZADD", "scores", *(index // 2 for index in range(2000)))
    client.execute_command("PEXPIRE", "scores", 200)
    wait_until(
        lambda: [copy.get("key_count") for copy in cluster.get_copies(0)] == [1, 1, 1],
        "every copy has deleted the expired keys without an access",
    )
    cluster.stop_cluster()
    cluster.start_cluster()
    client = cluster.create_client()
    assert client.execute_command("GET", "session") is None
    assert client.execute_command("ZCARD", "scores") == 0
    assert client.execute_command("PEXPIRETIME", "long-lived") == deadline


def test_nodes_move_although_another_cluster_has_their_names_at_their_old_addresses(start_cluster):
    old_location, new_location = start_cluster(), start_cluster()
    old_location.create_client().execute_command("SET", "key", "value")
    old_location.stop_cluster()
    new_location.stop_cluster()
    for name in ("etcd", *old_location.node_names):
        shutil.rmtree(new_location.directory / name)
        (old_location.directory / name).rename(new_location.directory / name)
    old_location.start_cluster()
    new_location.start_cluster()
    assert new_location.create_client().execute_command("GET", "key") == b"value"
    assert old_location.create_client().execute_command("GET", "key") is None
