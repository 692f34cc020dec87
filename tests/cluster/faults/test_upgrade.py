"""A rolling upgrade from the previous release's binary. `make upgrade-test` builds that."""

import json
import re
import signal

import pytest
from fault_run import run_checked_load

from harness import Build, CommandError, wait_until
from test_damage import assert_items, damage_item, write_items

PREVIOUS_FORMAT_LEVEL = 5
FORMAT_LEVEL = 6


@pytest.fixture
def previous_build(pytestconfig, build):
    directory = pytestconfig.getoption("--previous-build-dir")
    if directory is None:
        pytest.skip("requires --previous-build-dir")
    return Build(directory.resolve(), generator_directory=build.directory)


@pytest.fixture
def previous_cluster(start_cluster, previous_build):
    """Every node has a copy of each shard, and the items of test_damage.py are in files."""
    cluster = start_cluster(build=previous_build, shard_count=3, spare_node_count=0)
    write_items(cluster.connect_to_primary("a"))
    cluster.run_admin_command("verify")
    return cluster


def start_node(cluster, name, build):
    """The administrative commands then come from `build` too."""
    cluster.build = build
    cluster.start_node(name)
    cluster.wait_until_healthy()


def restart_node(cluster, name, build):
    cluster.kill_node(name, signal.SIGTERM)
    start_node(cluster, name, build)


def get_format_level(cluster, name):
    """Requires that the node runs the current build."""
    seed = cluster.get_seeds()[cluster.node_names.index(name)]
    output = cluster.build.run_pinkv("status", "--json", "--seed", seed).stdout
    return json.loads(output)["format_level"]


def crash_primary(run, name, build):
    """The other nodes must elect a successor."""
    cluster = run.cluster

    def become_primary():
        cluster.run_admin_command(
            "failover", "--shard", 0, "--to-node", name, "--wait", check=False
        )
        return cluster.get_primary(0)["node"] == name

    wait_until(become_primary, f"{name} is the primary of shard 0")
    cluster.kill_node(name)
    run.recorder.wait_for_writes()
    start_node(cluster, name, build)


def damage_and_repair(cluster, name, build, item_index):
    """The node must rewrite its files from the other nodes, and keep its copies."""
    cluster.kill_node(name, signal.SIGTERM)
    log_offset = len(cluster.read_log(name))
    damage_item(cluster, name, item_index, byte_count=4)
    start_node(cluster, name, build)
    cluster.run_admin_command("verify")
    log = cluster.read_log(name)[log_offset:]
    for suffix in ("values", "range"):
        assert re.search(rf"rewriting \S+\.{suffix}:", log), f"no {suffix} file was repaired"
    assert not list((cluster.directory / name).glob("*.damaged"))


def test_rolling_upgrade_keeps_serving_electing_and_repairing(
    previous_cluster, previous_build, build
):
    cluster = previous_cluster
    with run_checked_load(cluster, move_kinds=["migrate"]) as run:
        restart_node(cluster, "n1", build)
        crash_primary(run, "n1", build)
        crash_primary(run, "n2", previous_build)
        damage_and_repair(cluster, "n1", build, 3_000)
        cluster.wipe_node("n1")
        start_node(cluster, "n1", build)
        run.recorder.wait_for_moves()

        restart_node(cluster, "n2", build)
        crash_primary(run, "n3", previous_build)
        damage_and_repair(cluster, "n3", previous_build, 9_000)
        cluster.wipe_node("n3")
        start_node(cluster, "n3", previous_build)
        run.recorder.wait_for_moves()
        assert get_format_level(cluster, "n1") == PREVIOUS_FORMAT_LEVEL

        restart_node(cluster, "n3", build)
        wait_until(lambda: get_format_level(cluster, "n1") == FORMAT_LEVEL, "the level is raised")
        crash_primary(run, "n1", build)
        damage_and_repair(cluster, "n2", build, 15_000)
    assert_items(cluster.connect_to_primary("a"))


def test_node_can_go_back_until_the_level_is_raised(previous_cluster, previous_build, build):
    cluster = previous_cluster
    with run_checked_load(cluster, move_kinds=["migrate", "failover"], has_faults=False) as run:
        for node_build in (build, previous_build):
            for name in ("n1", "n2"):
                restart_node(cluster, name, node_build)
                run.recorder.wait_for_moves()
            cluster.run_admin_command("verify")
    assert_items(cluster.connect_to_primary("a"))

    for name in cluster.node_names:
        restart_node(cluster, name, build)
    wait_until(lambda: get_format_level(cluster, "n1") == FORMAT_LEVEL, "the level is raised")
    cluster.kill_node("n1", signal.SIGTERM)
    with pytest.raises(CommandError, match='"/pinkv/cluster": format version is 4'):
        start_node(cluster, "n1", previous_build)
    start_node(cluster, "n1", build)
    cluster.run_admin_command("verify")
    assert_items(cluster.connect_to_primary("a"))


def test_recover_shard_refuses_a_seed_of_the_previous_release(previous_cluster, build):
    previous_cluster.build = build
    with pytest.raises(CommandError, match=r"runs version 0\.5.*pass an upgraded node"):
        previous_cluster.run_admin_command("recover-shard", 0)


def test_stopped_upgrade_converts_every_file(previous_cluster, build):
    cluster = previous_cluster
    cluster.stop_cluster()
    cluster.build = build
    cluster.start_cluster("--scrub-interval", "2s")
    expected = {"file_count": 0, "unknown_copy_count": 0}
    wait_until(lambda: cluster.get_status()["format_level"] == FORMAT_LEVEL, "the level is raised")
    wait_until(lambda: cluster.get_status()["older_formats"] == expected, "the files are converted")
    cluster.run_admin_command("verify")
    assert_items(cluster.connect_to_primary("a"))
