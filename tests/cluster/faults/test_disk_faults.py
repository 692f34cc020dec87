"""A node returns with an empty, old or damaged directory, under load and while moves run."""

import os
import re
import shutil
import time

import pytest
from copy_directory import (
    BLOCK_SIZE,
    list_checkpoint_files,
    list_copy_directories,
    list_log_chain,
)
from fault_run import run_checked_load

from harness import wait_until


def test_primary_returns_with_an_empty_directory(start_cluster):
    cluster = start_cluster(node_count=4, shard_count=3, spare_node_count=0)
    with run_checked_load(cluster) as run:
        for is_unnoticed in (True, False, True):
            cluster.wait_until_healthy()
            name = run.choose_node()
            paused_names = set(cluster.node_names) - {name} if is_unnoticed else set()
            for other_name in paused_names:
                cluster.pause_node(other_name)
            cluster.wipe_node(name)
            cluster.start_node(name)
            for other_name in paused_names:
                cluster.resume_node(other_name)
            run.recorder.wait_for_writes()


def wait_for_refused_elections(cluster, log_offsets):
    """Waits until, after `log_offsets` by node, a copy of each shard has found no seal."""

    def has_every_shard_refused():
        text = "".join(cluster.read_log(name)[offset:] for name, offset in log_offsets.items())
        pattern = r"shard (\d+) on \w+: (?:election failed|does not vote yet): cannot seal"
        shard_ids = re.findall(pattern, text)
        return len(set(shard_ids)) == cluster.shard_count

    wait_until(has_every_shard_refused, "the stale copies of each shard fail to seal its epoch")


@pytest.mark.parametrize("role", ["primary", "replica"])
def test_node_returns_with_an_old_directory(cluster, role):
    """Only the restored node and one other had the latest writes, and that one returns last."""
    with run_checked_load(cluster, move_kinds=["migrate"]) as run:
        backup_directory = cluster.directory / "backup"
        for _ in range(2):
            cluster.wait_until_healthy()
            name = run.choose_node(role)
            other_names = [other for other in cluster.node_names if other != name]
            lagging_name, current_name = run.generator.sample(other_names, 2)
            cluster.kill_node(name)
            shutil.copytree(cluster.directory / name, backup_directory)
            cluster.start_cluster()

            cluster.kill_node(lagging_name)
            run.recorder.wait_for_writes()
            cluster.pause_node(current_name)
            cluster.wipe_node(name)
            backup_directory.rename(cluster.directory / name)
            log_offsets = {node: len(cluster.read_log(node)) for node in (name, lagging_name)}
            cluster.start_node(name)
            cluster.start_node(lagging_name)
            time.sleep(2)
            wait_for_refused_elections(cluster, log_offsets)
            cluster.resume_node(current_name)
            run.recorder.wait_for_writes()


def flip_bit_in_each_block(path):
    content = bytearray(path.read_bytes())
    for offset in range(13, len(content), BLOCK_SIZE):
        content[offset] ^= 0x10
    path.write_bytes(content)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


def select_file(directory, kind):
    if kind == ".log":
        return list_log_chain(directory)[0][0]
    if kind in (".values", ".range"):
        paths = [path for path in list_checkpoint_files(directory) if path.suffix == kind]
        return max(paths, key=lambda path: path.stat().st_size, default=None)
    return next(directory.glob(kind), None)


@pytest.mark.parametrize("damage_file", [flip_bit_in_each_block, truncate_file, os.remove])
def test_node_returns_with_damaged_files(cluster, damage_file):
    def restart_with_damage(kind):
        cluster.wait_until_healthy()
        name = run.choose_node()
        cluster.kill_node(name)
        directories = list_copy_directories(cluster.directory / name)
        paths = [path for directory in directories if (path := select_file(directory, kind))]
        for path in paths:
            damage_file(path)
        cluster.start_node(name)
        run.recorder.wait_for_writes()
        return paths

    with run_checked_load(cluster, move_kinds=["migrate", "failover"]) as run:
        for kind in ("manifest", "identity", "leases", ".log", ".values", ".range"):
            wait_until(lambda kind=kind: restart_with_damage(kind), f"a {kind} file is damaged")


@pytest.mark.parametrize("kind", [".values", ".range"])
def test_corruption_under_a_running_primary_is_never_served(start_cluster, kind):
    cluster = start_cluster(shard_count=1, checkpoint_interval="1h")
    with run_checked_load(cluster, move_kinds=()) as run:
        cluster.run_admin_command("verify")  # Takes a checkpoint.
        name = run.choose_node("replica")
        cluster.restart_node(name)  # Empties its caches.
        cluster.wait_until_healthy()
        [directory] = list_copy_directories(cluster.directory / name)
        cluster.pause_node(name)
        paths = list(directory.glob(f"*{kind}"))
        for path in paths:
            flip_bit_in_each_block(path)
        cluster.resume_node(name)
        cluster.run_admin_command(
            "failover", "--shard", 0, "--to-node", name, "--no-wait", check=False
        )
        cluster.run_admin_command("verify")
        wait_until(lambda: not any(path.exists() for path in paths), "the files are replaced")
        assert directory.exists()
