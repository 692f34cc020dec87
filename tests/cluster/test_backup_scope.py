"""What a backup may delete, what a restore may replace, and where their files may be."""

import os
import shutil
import subprocess

import pytest

from harness import compute_slot


def test_restore_of_a_salvage_spares_slots_that_left_its_shard(start_cluster, build, tmp_path):
    cluster = start_cluster(shard_count=1)
    client = cluster.create_client()
    keys = ("migrated", "unmigrated")
    migrated_slot = compute_slot("migrated")
    for key in keys:
        client.execute_command("SET", key, "salvaged")
    name = cluster.get_primary(0)["node"]
    cluster.kill_node(name)
    [copy_directory] = (cluster.directory / name).glob("shard-0-*")
    build.run_pinkv("salvage", "--output-dir", tmp_path, copy_directory)
    cluster.start_node(name)
    cluster.wait_until_healthy()
    cluster.run_admin_command("add-shard", "--wait")
    cluster.migrate_slots(migrated_slot, 1)
    client = cluster.create_client()
    for key in keys:
        client.execute_command("SET", key, "current")

    restore = ("restore", "--input-dir", tmp_path, "--replace")
    assert "they are not lost" in cluster.run_admin_command(*restore, check=False).stderr
    assert [client.execute_command("GET", key) for key in keys] == [b"current"] * 2
    output = cluster.run_admin_command(*restore, "--slots", "0-16383").stdout
    refused = cluster.run_admin_command(*restore, "--slots", migrated_slot, check=False)
    assert [client.execute_command("GET", key) for key in keys] == [b"current", b"salvaged"]
    assert f"Skipped slots {migrated_slot}" in output
    assert refused.returncode != 0
    assert f"Skipped slots {migrated_slot}" in refused.stderr

    scratch_cluster = start_cluster(shard_count=2)
    scratch_cluster.run_admin_command(*restore)
    client = scratch_cluster.create_client()
    assert [client.execute_command("GET", key) for key in keys] == [b"salvaged"] * 2


def test_restore_of_a_salvage_spares_slots_that_left_and_returned(start_cluster, build, tmp_path):
    cluster = start_cluster(shard_count=1)
    keys = ("returned", "unmigrated")
    for key in keys:
        cluster.create_client().execute_command("SET", key, "salvaged")
    name = cluster.get_primary(0)["node"]
    cluster.kill_node(name)
    [copy_directory] = (cluster.directory / name).glob("shard-0-*")
    build.run_pinkv("salvage", "--output-dir", tmp_path, copy_directory)
    cluster.start_node(name)
    cluster.wait_until_healthy()
    cluster.run_admin_command("add-shard", "--wait")
    cluster.migrate_slots(compute_slot("returned"), 1)
    for key in keys:
        cluster.create_client().execute_command("SET", key, "current")
    cluster.migrate_slots(compute_slot("returned"), 0)

    restore = ("restore", "--input-dir", tmp_path, "--replace", "--slots", "0-16383")
    output = cluster.run_admin_command(*restore).stdout
    client = cluster.create_client()
    assert [client.execute_command("GET", key) for key in keys] == [b"current", b"salvaged"]
    assert f"Skipped slots {compute_slot('returned')}" in output


def test_restore_fails_if_a_salvage_has_none_of_the_slots(start_cluster, build, tmp_path):
    cluster = start_cluster(shard_count=2)
    cluster.create_client().execute_command("SET", "b", "in shard 0")
    name = cluster.get_primary(0)["node"]
    cluster.kill_node(name)
    [copy_directory] = (cluster.directory / name).glob("shard-0-*")
    build.run_pinkv("salvage", "--output-dir", tmp_path, copy_directory)
    restore = ("restore", "--input-dir", tmp_path, "--slots", 16000)
    refused = cluster.run_admin_command(*restore, check=False)
    assert refused.returncode != 0
    assert "has none of the slots 16000" in refused.stderr


def test_repeated_backup_deletes_only_its_own_parts(cluster, tmp_path):
    cluster.create_client().execute_command("SET", "b", 1)
    cluster.run_admin_command("backup", "--output-dir", tmp_path)
    obsolete_names = {"shard-7.0", "shard-0.1.removed"}
    foreign_names = {
        "shard-0-0123456789abcdef.retained",
        "shard-0.0.old",
        "shard-00.0",
        "shard-8.0",
    }
    for name in obsolete_names | foreign_names:
        shutil.copytree(tmp_path / "shard-0.0", tmp_path / name)
    (tmp_path / "shard-8.0" / "manifest").touch()

    cluster.run_admin_command("backup", "--output-dir", tmp_path)
    names = {path.name for path in tmp_path.glob("shard-*")}
    assert names == foreign_names | {"shard-0.0", "shard-1.0"}


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a ramfs needs root")
def test_restore_needs_no_direct_io(cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("mounting a ramfs needs a mount namespace")
    client = cluster.create_client()
    client.execute_command("SET", "key", "saved")
    script = """
        "$0" backup --output-dir "$1/backup" --seed "$2"
        mkdir "$1/ramfs"
        mount -t ramfs ramfs "$1/ramfs"
        cp -r "$1/backup" "$1/ramfs"
        "$0" restore --input-dir "$1/ramfs/backup" --verify-only
        "$0" restore --input-dir "$1/ramfs/backup" --scratch-dir "$1/ramfs" --replace --seed "$2"
    """
    arguments = (cluster.build.pinkv, tmp_path, cluster.get_seeds()[0])
    subprocess.run(["unshare", "--mount", "sh", "-ec", script, *arguments], check=True)
    assert client.execute_command("GET", "key") == b"saved"
