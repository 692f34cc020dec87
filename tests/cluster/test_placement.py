"""Repair, drains, resharding and rolling restarts under checked load."""

import re
import signal
from collections import Counter

import pytest

from harness import wait_until


@pytest.fixture
def start_loaded_cluster(start_cluster):
    """Like start_cluster. After the test, every answer and every copy's content is checked."""
    started = []

    def start(**options):
        cluster = start_cluster(**options)
        flags = "--keys=5000 --members=5000 --connections=4 --threads=1 --duration=1h --rate=500"
        load = cluster.start_load(*flags.split())
        load.wait_for_measurement()
        started.append((cluster, load))
        return cluster

    yield start
    for cluster, load in started:
        assert load.stop_load()["read_back"] == "complete"
        cluster.wait_until_healthy()
        cluster.run_admin_command("verify")


def count_copies(cluster, role=None):
    copies = (copy for shard in cluster.get_status()["shards"] for copy in shard["copies"])
    return Counter(copy["node"] for copy in copies if role in (None, copy["role"]))


def get_error(cluster, *arguments):
    result = cluster.run_admin_command(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def test_lost_node_is_repaired_and_returns_empty(start_loaded_cluster):
    cluster = start_loaded_cluster(node_count=4, shard_count=4, repair_delay="4s")
    cluster.kill_node("n1")
    wait_until(lambda: "n1" not in count_copies(cluster), "no shard has a copy on n1")
    cluster.wait_until_healthy()
    assert re.search(r"^n1 .* lost ", cluster.run_admin_command("status").stdout, re.MULTILINE)
    cluster.start_node("n1")
    wait_until(lambda: not cluster.get_status()["nodes"][0]["lost"], "n1 is no longer lost")
    cluster.run_admin_command("rebalance", "--wait")
    assert list(count_copies(cluster).values()) == [3, 3, 3, 3]


def test_drain_requires_three_other_nodes(start_loaded_cluster):
    cluster = start_loaded_cluster(shard_count=3)
    assert "add a node" in get_error(cluster, "drain-node", "n2")
    cluster.add_node()
    cluster.run_admin_command("drain-node", "n2", "--wait")
    assert count_copies(cluster) == {"n1": 3, "n3": 3, "n4": 3}


def test_shard_is_added_filled_and_removed(start_loaded_cluster):
    cluster = start_loaded_cluster()
    cluster.run_admin_command("add-shard", "--wait")
    assert "to shard 2" in cluster.run_admin_command("rebalance", "--dry-run").stdout
    assert cluster.get_status()["shards"][2]["slots"] == []
    cluster.run_admin_command("rebalance", "--wait")
    assert cluster.get_status()["shards"][2]["slots"] != []
    for shard_id in (0, 2):
        cluster.run_admin_command("remove-shard", shard_id, "--wait")
    wait_until(lambda: not [*cluster.directory.glob("n*/shard-[02]-*")], "the copies are deleted")
    assert "last shard" in get_error(cluster, "remove-shard", 1)
    cluster.run_admin_command("add-shard", "--wait")
    assert [shard["id"] for shard in cluster.get_status()["shards"]] == [1, 3]


def test_cancelling_a_shard_removal_cancels_its_migrations(start_loaded_cluster):
    def get_migration_states():
        operations = cluster.get_status()["operations"]
        return [operation["state"] for operation in operations if operation["type"] == "migration"]

    cluster = start_loaded_cluster(max_transfer_rate="10KB")
    cluster.run_admin_command("verify")  # Its checkpoint puts the data into paced files.
    output = cluster.run_admin_command("remove-shard", 0).stdout
    operation_id = re.search(r"operation (\d+)", output)[1]
    wait_until(lambda: get_migration_states() == ["running"], "the migration runs")
    assert "is removing" in get_error(cluster, "migrate", "--slots", 16000, "--to-shard", 0)
    cluster.run_admin_command("cancel", operation_id, "--wait")
    wait_until(lambda: get_migration_states() == ["cancelled"], "the migration is cancelled")
    assert "final state" in get_error(cluster, "cancel", operation_id)
    assert cluster.find_shard(0) == 0


def test_primaries_are_spread_again_after_a_rolling_restart(start_loaded_cluster):
    cluster = start_loaded_cluster(shard_count=3, primary_spread_delay="1s")
    for name in cluster.node_names:
        cluster.kill_node(name, signal.SIGTERM)
        assert name not in count_copies(cluster, "primary")
        cluster.start_cluster()
    wait_until(lambda: len(count_copies(cluster, "primary")) == 3, "each node has one primary")
