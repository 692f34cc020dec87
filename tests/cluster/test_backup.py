"""Backup, restore and the scrubber."""

import os
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Connection, compute_slot, wait_until
from test_salvage import flip_bit

KEY_COUNT = 600
MEMBER_COUNT = 5000


def make_value(index):
    return random.Random(index).randbytes(4000)


def write_data(cluster):
    with cluster.create_client() as client:
        for index in range(KEY_COUNT):
            client.execute_command("SET", f"key:{index}", make_value(index))
        members = [item for index in range(MEMBER_COUNT) for item in (index, f"player:{index}")]
        client.execute_command("ZADD", "board", *members)
        client.execute_command("HSET", "cart", "item", 2)
        client.execute_command("PEXPIREAT", "cart", 4_000_000_000_000)
        client.execute_command("DEL", "key:0")


def assert_data(cluster):
    with cluster.create_client() as client:
        assert client.execute_command("GET", "key:0") is None
        for index in range(1, KEY_COUNT):
            assert client.execute_command("GET", f"key:{index}") == make_value(index)
        assert client.execute_command("ZCARD", "board") == MEMBER_COUNT
        assert client.execute_command("ZRANK", "board", "player:4321") == 4321
        assert client.execute_command("PEXPIRETIME", "cart") == 4_000_000_000_000
    cluster.run_admin_command("verify")


def create_backup(cluster, directory):
    """Returns the number of bytes copied."""
    output = cluster.run_admin_command("backup", "--output-dir", directory).stdout
    return int(re.search(r"(\d+) bytes were copied", output)[1])


def damage_file(directory, pattern):
    path = max(Path(directory).rglob(pattern), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(100)
        file.write(b"damaged!")
    return path


@pytest.mark.smoke
def test_restores_into_cluster_with_other_shards(start_cluster, start_loaded_cluster, tmp_path):
    source = start_loaded_cluster(shard_count=2)
    write_data(source)
    create_backup(source, tmp_path)
    target = start_cluster(shard_count=3)
    target.run_admin_command("restore", "--input-dir", tmp_path)
    assert_data(target)
    target.stop_cluster()
    target.start_cluster()
    assert_data(target)

    refused = target.run_admin_command("backup", "--output-dir", tmp_path, check=False)
    assert "another cluster" in refused.stderr


def test_restores_from_read_only_files_beside_a_load(cluster, start_loaded_cluster, tmp_path):
    load_flags = [
        "--keys=5000",
        "--members=5000",
        "--slots=0-8191",
        "--key-prefix=saved",
        "--threads=1",
    ]
    load_flags += ["--warmup=0", f"--model-file={tmp_path / 'model'}"]
    cluster.start_load(*load_flags, "--duration=1s", "--rate=1000").wait_for_report()
    directory = tmp_path / "backup"
    create_backup(cluster, directory)
    for path in [*directory.rglob("*"), directory]:
        path.chmod(0o500 if path.is_dir() else 0o400)

    target = start_loaded_cluster("--slots=8192-16383", shard_count=3)
    # Root ignores file modes unless it loses this capability.
    launcher = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    restore = [*launcher, target.build.pinkv, "restore", f"--input-dir={directory}"]
    subprocess.run([*restore, "--verify-only"], check=True)
    subprocess.run([*restore, "--slots=0-8191", f"--seed={target.get_seeds()[0]}"], check=True)
    assert (
        target.start_load(*load_flags, "--duration=0").wait_for_report()["read_back"] == "complete"
    )


def test_restore_replaces_keys_only_on_request(cluster, tmp_path):
    write_data(cluster)
    create_backup(cluster, tmp_path)
    with cluster.create_client() as client:
        client.execute_command("SET", "key:0", "newer")
        refused = cluster.run_admin_command("restore", "--input-dir", tmp_path, check=False)
        assert refused.returncode != 0
        assert "--replace" in refused.stderr
        assert client.execute_command("GET", "key:0") == b"newer"
    cluster.run_admin_command("restore", "--input-dir", tmp_path, "--replace")
    assert_data(cluster)


def test_restore_revives_no_watch(cluster, tmp_path):
    with cluster.connect_to_primary("cart") as connection:
        connection.execute_pipeline([["WATCH", "cart"], ["SET", "cart", 1]])
        create_backup(cluster, tmp_path)
        connection.execute_command("UNWATCH")
        cluster.run_admin_command("restore", "--input-dir", tmp_path, "--replace")
        assert connection.execute_pipeline([["MULTI"], ["INCR", "cart"], ["EXEC"]])[-1] == [2]


def test_repeated_backup_copies_only_new_and_damaged_files(cluster, tmp_path):
    write_data(cluster)
    full_bytes = create_backup(cluster, tmp_path)
    with cluster.create_client() as client:
        client.execute_command("SET", "later", "value")
    assert 0 < create_backup(cluster, tmp_path) < full_bytes / 100

    damage_file(tmp_path, "*.range")
    for command in (["--verify-only"], ["--replace"]):
        result = cluster.run_admin_command(
            "restore", "--input-dir", tmp_path, *command, check=False
        )
        assert result.returncode != 0
        assert "checksum" in result.stderr
    assert create_backup(cluster, tmp_path) > 0
    cluster.run_admin_command("restore", "--input-dir", tmp_path, "--verify-only")


@pytest.mark.parametrize("offset", [0, 8, 100, 4095])  # Magic, checksum, content and padding.
def test_backup_with_a_damaged_manifest_is_restored_and_repaired(cluster, tmp_path, offset):
    write_data(cluster)
    create_backup(cluster, tmp_path)
    flip_bit(tmp_path / "backup-manifest", offset)
    cluster.create_client().execute_command("DEL", "board")
    cluster.run_admin_command("restore", "--input-dir", tmp_path, "--replace")
    assert_data(cluster)

    create_backup(cluster, tmp_path)
    (tmp_path / "backup-manifest-duplicate").unlink()
    cluster.run_admin_command("restore", "--input-dir", tmp_path, "--verify-only")


def test_outdated_duplicate_does_not_replace_a_damaged_manifest(cluster, tmp_path):
    duplicate_path = tmp_path / "backup-manifest-duplicate"
    write_data(cluster)
    create_backup(cluster, tmp_path)
    outdated_content = duplicate_path.read_bytes()
    create_backup(cluster, tmp_path)
    duplicate_path.write_bytes(outdated_content)  # As after a run of 0.3.0.
    flip_bit(tmp_path / "backup-manifest", 100)
    result = cluster.run_admin_command(
        "restore", "--input-dir", tmp_path, "--verify-only", check=False
    )
    assert result.returncode != 0
    assert "backup-manifest" in result.stderr


def test_backup_is_complete_while_slots_migrate(start_cluster, start_loaded_cluster, tmp_path):
    source = start_loaded_cluster("--workload=incr", "--counters=1000", shard_count=3, node_count=4)
    target = start_cluster(shard_count=2)
    write_data(source)
    stop = threading.Event()

    def migrate_repeatedly():
        migration_count = 0
        while not stop.is_set() or migration_count < 3:
            source.migrate_slots(f"3000-9000,{compute_slot('board')}", migration_count % 3)
            migration_count += 1

    with ThreadPoolExecutor() as pool:
        migrations = pool.submit(migrate_repeatedly)
        try:
            for round_index in range(5):
                with source.create_client() as client:
                    client.execute_command("SET", "{board}round", round_index)
                create_backup(source, tmp_path)
                target.run_admin_command("restore", "--input-dir", tmp_path, "--replace")
                assert_data(target)
                with target.create_client() as client:
                    assert int(client.execute_command("GET", "{board}round")) == round_index
        finally:
            stop.set()
        migrations.result()
    stored_bytes = sum(path.stat().st_size for path in tmp_path.glob("shard-*/*"))
    assert len(list(tmp_path.glob("generation-*"))) <= 2
    assert stored_bytes < 3 * KEY_COUNT * len(make_value(0))


def test_scrubber_repairs_damaged_primary(start_loaded_cluster):
    cluster = start_loaded_cluster(
        "--workload=incr", shard_count=1, scrub_interval="1s", has_faults=True
    )
    write_data(cluster)
    cluster.run_admin_command("verify")  # Takes a checkpoint on every copy.
    name = cluster.get_primary(0)["node"]
    (node,) = (node for node in cluster.get_status()["nodes"] if node["name"] == name)
    path = damage_file(node["data_dir"], "*.values")

    wait_until(lambda: not path.exists(), "the damaged file is replaced")
    assert_data(cluster)
    assert "installed the checkpoint" not in cluster.read_log(name)


def test_scrubber_stops_no_copy_while_etcd_is_unreachable(start_cluster):
    cluster = start_cluster(shard_count=1, scrub_interval="1s")
    write_data(cluster)
    cluster.run_admin_command("verify")
    primary = cluster.get_primary(0)
    name = primary["node"]
    cluster.pause_node("etcd")
    path = damage_file(cluster.directory / name, "*.values")
    wait_until(lambda: "the scrubber found damage" in cluster.read_log(name), "damage is found")

    with Connection(primary["address"]) as connection:
        for count in range(1, 50):
            assert connection.execute_command("INCR", "counter") == count
            time.sleep(0.1)
    wait_until(lambda: not path.exists(), "the damaged file is replaced")
    cluster.resume_node("etcd")
    assert_data(cluster)
