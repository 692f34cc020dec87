"""`pinkv flush`, and the commands on all keys that a seed port refuses."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import ClusterClient, Connection, ReplyError, wait_until
from harness.credentials import Credentials

KEYS = [f"key{index}" for index in range(20)]


def write_keys(cluster):
    client = cluster.create_client()
    for key in KEYS:
        client.execute_command("SET", key, 1)


def list_existing_keys(cluster):
    client = cluster.create_client()
    return [key for key in KEYS if client.execute_command("EXISTS", key)]


def write_and_flush(cluster, before_flush=lambda: None):
    write_keys(cluster)
    before_flush()
    cluster.run_admin_command("flush", "--yes")
    assert list_existing_keys(cluster) == []


def test_only_a_confirmed_flush_deletes_keys(cluster):
    write_keys(cluster)
    seed = cluster.get_seeds()[0]
    with Connection(seed) as connection, pytest.raises(ReplyError, match="pinkv flush --yes"):
        connection.execute_command("FLUSHDB")
    for flags in ([], ["--yes=false"]):
        assert cluster.run_admin_command("flush", *flags, check=False).returncode == 2
    assert list_existing_keys(cluster) == KEYS

    def run_redis_cli(*arguments):
        return subprocess.run(
            ["redis-cli", *arguments], capture_output=True, text=True, check=False
        )

    assert "20 keys in 2 " in run_redis_cli("--cluster", "check", seed).stdout
    scan = run_redis_cli("-u", f"redis://{seed}", "--scan")
    assert scan.returncode != 0
    assert "seed port" in scan.stdout + scan.stderr
    for _ in range(2):
        cluster.run_admin_command("flush", "--yes")
        assert list_existing_keys(cluster) == []


def test_flush_covers_migrating_slots_and_needs_credentials(start_cluster, tmp_path, monkeypatch):
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", credentials.secrets["admin-password"])
    monkeypatch.setenv("PINKV_CLUSTER_SECRET", credentials.secrets["cluster-secret"])
    cluster = start_cluster(**credentials.get_secret_settings())
    with ThreadPoolExecutor() as executor:
        arguments = ("migrate", "--slots", "0-8000", "--wait", "--to-shard")
        for target in (1, 0):
            migration = executor.submit(cluster.run_admin_command, *arguments, target)
            for _ in range(3):
                write_and_flush(cluster)
            migration.result()
    write_keys(cluster)
    flag = f"--admin-password-file={tmp_path / 'password'}"
    assert "WRONGPASS" in cluster.run_admin_command("flush", "--yes", flag, check=False).stderr
    monkeypatch.delenv("PINKV_CLUSTER_SECRET")
    assert "cluster-secret" in cluster.run_admin_command("flush", "--yes", check=False).stderr
    assert list_existing_keys(cluster) == KEYS


def test_flush_waits_for_a_failover_and_fails_without_a_majority(cluster):
    primary = cluster.get_primary(0)["node"]
    write_and_flush(cluster, lambda: cluster.kill_node(primary))
    cluster.kill_node(next(name for name in cluster.node_names if name != primary))
    result = cluster.run_admin_command("flush", "--yes", check=False)
    assert result.returncode == 1
    assert "slots 0-16383 may not be flushed" in result.stderr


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
                result = build.run_pinkv("flush", "--yes", "--seed", leftover_seed, check=False)
                assert "does not belong to copy" in result.stderr
                assert client.execute_command("EXISTS", "key")
        finally:
            build.run_pinkv("local", "down", "--dir", tmp_path)
