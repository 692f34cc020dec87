"""The earlier backups that a directory keeps, and the scratch files of a restore."""

import subprocess
from contextlib import suppress
from pathlib import Path

from harness import wait_until

KEY_COUNT = 500


def write_keys(cluster, value):
    with cluster.connect_to_primary("key") as primary:
        for index in range(KEY_COUNT):
            primary.execute_command("SET", f"key:{index}", value)


def list_generations(cluster, directory):
    output = cluster.build.run_pinkv("restore", "--input-dir", directory, "--list-generations")
    return [line.partition(":")[0] for line in output.stdout.splitlines()]


def test_backups_after_a_flush_keep_the_last_one_with_the_data(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1)
    backup = ("backup", "--output-dir", tmp_path)
    for value in ("first", "second"):
        write_keys(cluster, value * 20)
        cluster.run_admin_command(*backup)
    assert any(path.stat().st_nlink > 1 for path in tmp_path.glob("generation-1/*/*.values"))
    with cluster.connect_to_primary("key") as primary:
        primary.execute_command("FLUSHALL")
    for _ in range(4):
        cluster.run_admin_command(*backup)
    expected = ["generation 2", "generation 4", "generation 5", "current"]
    assert list_generations(cluster, tmp_path) == expected

    restore = ("restore", "--input-dir", tmp_path, "--generation")
    cluster.build.run_pinkv(*restore, 2, "--verify-only")
    assert "no finished backup" in cluster.run_admin_command(*restore, 1, check=False).stderr
    cluster.run_admin_command(*restore, 2)
    with cluster.connect_to_primary("key") as primary:
        assert primary.execute_command("DBSIZE") == KEY_COUNT
        assert primary.execute_command("GET", "key:7") == b"second" * 20

    cluster.run_admin_command(*backup)
    assert list_generations(cluster, tmp_path) == ["generation 5", "generation 6", "current"]
    cluster.run_admin_command(*backup, "--keep-generations", 0)
    assert not list(tmp_path.glob("generation-*"))


def has_open_value_segment(pid, directory):
    with suppress(OSError):
        targets = [str(path.readlink()) for path in Path(f"/proc/{pid}/fd").iterdir()]
        return any(target.startswith(str(directory)) and ".values" in target for target in targets)
    return False


def test_killed_restore_leaves_no_data_in_its_scratch_directory(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1)
    write_keys(cluster, "private")
    backup_directory, scratch_directory = tmp_path / "backup", tmp_path / "scratch"
    scratch_directory.mkdir()
    cluster.run_admin_command("backup", "--output-dir", backup_directory)
    # The shard cannot commit, so the restore keeps its files.
    paused_nodes = [copy["node"] for copy in cluster.get_copies(0, "replica")]
    [seed] = [
        node["address"]
        for node in cluster.get_status()["nodes"]
        if node["name"] not in paused_nodes
    ]
    for name in paused_nodes:
        cluster.pause_node(name)
    command = [cluster.build.pinkv, "restore", "--input-dir", backup_directory, "--replace"]
    with subprocess.Popen(
        [*command, "--scratch-dir", scratch_directory, "--seed", seed]
    ) as restore:
        try:
            wait_until(
                lambda: has_open_value_segment(restore.pid, scratch_directory),
                "the restore has written a scratch file",
            )
        finally:
            restore.kill()
    for name in paused_nodes:
        cluster.resume_node(name)
    assert not list(scratch_directory.rglob("*.values"))
