"""FLUSHALL on a seed port."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import ClusterClient, Connection, ReplyError, wait_until
from harness.credentials import Credentials

KEYS = [f"key{index}" for index in range(20)]


def write_and_flush(cluster, connection, before_flush=lambda: None):
    client = cluster.create_client()
    for key in KEYS:
        client.execute_command("SET", key, 1)
    before_flush()
    assert connection.execute_command("FLUSHALL") == "OK"
    client = cluster.create_client()
    assert [key for key in KEYS if client.execute_command("EXISTS", key)] == []


def test_flush_covers_migrating_slots_and_needs_the_administrator(
    start_cluster, tmp_path, monkeypatch
):
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", credentials.secrets["admin-password"])
    cluster = start_cluster(**credentials.get_secret_settings())
    with Connection(cluster.get_seeds()[0]) as connection, ThreadPoolExecutor() as executor:
        arguments = ("migrate", "--slots", "0-8000", "--wait", "--to-shard")
        for target in (1, 0):
            migration = executor.submit(cluster.run_admin_command, *arguments, target)
            for _ in range(3):
                write_and_flush(cluster, connection)
            migration.result()
        connection.execute_command("AUTH", credentials.secrets["password"])
        with pytest.raises(ReplyError, match="NOPERM"):
            connection.execute_command("FLUSHALL")


def test_flush_waits_for_a_failover_and_fails_without_a_majority(cluster):
    primary = cluster.get_primary(0)["node"]
    other, survivor = (name for name in cluster.node_names if name != primary)
    with Connection(cluster.get_seeds()[cluster.node_names.index(survivor)]) as connection:
        write_and_flush(cluster, connection, lambda: cluster.kill_node(primary))
        cluster.kill_node(other)
        with pytest.raises(ReplyError, match="slots 0-16383 may not be flushed"):
            connection.execute_command("FLUSHALL")


def test_flush_spares_another_cluster_on_the_same_ports(start_cluster, build, tmp_path):
    cluster = start_cluster(shard_count=1)
    replaced_nodes = list(cluster.node_names)
    cluster.add_node()
    cluster.wait_until_healthy()
    *reused_seeds, leftover_seed = cluster.get_seeds()
    with Connection(leftover_seed) as connection:
        wait_until(lambda: connection.execute_command("CLUSTER", "SLOTS"), "the node has a view")
        for name in ("etcd", *replaced_nodes):
            cluster.kill_node(name)
        try:
            layout = ("--nodes=3", "--shards=1", f"--port={cluster.ports[0]}")
            node_flags = ("--threads=1", "--memory=256MiB")
            build.run_pinkv("local", "up", "--dir", tmp_path, *layout, "--", *node_flags)
            with ClusterClient(reused_seeds) as client:
                client.execute_command("SET", "key", 1)
                with pytest.raises(ReplyError, match="does not belong to copy"):
                    connection.execute_command("FLUSHALL")
                assert client.execute_command("EXISTS", "key")
        finally:
            build.run_pinkv("local", "down", "--dir", tmp_path)
