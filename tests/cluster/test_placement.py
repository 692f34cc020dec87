"""Repair, drains, resharding and rolling restarts under checked load."""

import json
import re
import signal
from collections import Counter

from harness import Connection, wait_until


def count_copies(cluster, role=None):
    copies = (copy for shard in cluster.get_status()["shards"] for copy in shard["copies"])
    return Counter(copy["node"] for copy in copies if role in (None, copy["role"]))


def get_error(cluster, *arguments):
    result = cluster.run_admin_command(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def test_lost_node_is_repaired_and_returns_empty(start_loaded_cluster):
    cluster = start_loaded_cluster(node_count=4, shard_count=4, repair_delay="4s", has_faults=True)
    cluster.kill_node("n1")
    wait_until(lambda: "n1" not in count_copies(cluster), "no shard has a copy on n1")
    cluster.wait_until_healthy()
    assert re.search(r"^n1 .* lost ", cluster.run_admin_command("status").stdout, re.MULTILINE)
    cluster.start_node("n1")
    wait_until(lambda: not cluster.get_status()["nodes"][0]["lost"], "n1 is no longer lost")
    cluster.run_admin_command("rebalance", "--wait")
    assert list(count_copies(cluster).values()) == [3, 3, 3, 3]


def test_wiped_node_gets_its_copies_again(start_loaded_cluster):
    cluster = start_loaded_cluster(shard_count=3, has_faults=True)
    cluster.wipe_node("n2")
    cluster.start_node("n2")
    cluster.wait_until_healthy()
    wait_until(lambda: count_copies(cluster)["n2"] == 3, "the wiped copies are removed")


def test_repair_is_suspended_while_many_nodes_are_unreachable(start_loaded_cluster):
    cluster = start_loaded_cluster(node_count=9, shard_count=3, repair_delay="6s", has_faults=True)
    placements = [shard["placement"] for shard in cluster.get_status()["shards"]]
    for placement in placements:
        cluster.pause_node(max(placement))

    def count_lost_nodes():
        return sum(node["lost"] for node in cluster.get_status()["nodes"])

    wait_until(lambda: count_lost_nodes() == 3, "the paused nodes are lost")
    assert "repair is suspended" in cluster.run_admin_command("status").stdout
    assert [shard["placement"] for shard in cluster.get_status()["shards"]] == placements
    for placement in placements:
        cluster.resume_node(max(placement))
    wait_until(lambda: count_lost_nodes() == 0, "no node is lost")
    cluster.wait_until_healthy()
    assert [shard["placement"] for shard in cluster.get_status()["shards"]] == placements


def test_node_without_copies_answers_probes_on_the_peer_port_of_its_first_copy(start_cluster):
    cluster = start_cluster(shard_count=1)
    spare = cluster.add_node()

    def get_seed_address():
        nodes = cluster.get_status()["nodes"]
        return next(node["address"] for node in nodes if node["name"] == spare)

    def list_peer_ports():
        with Connection(get_seed_address()) as connection:
            return json.loads(connection.execute_command("PINKV", "PROBE", spare, "n1", spare))

    wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, "the spare node has registered")
    host, seed_port = get_seed_address().split(":")
    client_port = int(seed_port) + 10
    wait_until(
        lambda: f"listens for probes on port {client_port + 1}" in cluster.read_log(spare),
        "the listener",
    )
    assert list_peer_ports() == [client_port + 1]
    cluster.run_admin_command("replace-node", "n2", spare, "--wait")
    assert f"{host}:{client_port}" in [copy["address"] for copy in cluster.get_copies(0)]
    assert list_peer_ports() == [client_port + 1]


def test_replacement_names_the_dead_node_and_ends_after_its_drain(start_loaded_cluster):
    cluster = start_loaded_cluster(has_faults=True)
    cluster.kill_node("n3")
    cluster.run_admin_command("replace-node", "n2", cluster.add_node())
    wait_until(
        lambda: "copy on n3, which is down" in cluster.run_admin_command("status").stdout,
        "status names the reason",
    )
    cluster.add_node()
    cluster.run_admin_command("drain-node", "n3", "--wait")
    assert count_copies(cluster) == {"n1": 2, "n4": 2, "n5": 2}


def test_rebalance_outlasts_the_death_of_a_primary(start_loaded_cluster):
    cluster = start_loaded_cluster(shard_count=3, has_faults=True)
    cluster.migrate_slots("0-5000", 1)
    cluster.pause_node("n3")
    cluster.run_admin_command("rebalance")
    cluster.restart_node("n3")
    cluster.run_admin_command("rebalance", "--wait")
    ranges = cluster.get_status()["shards"][0]["slots"]
    assert sum(last - first + 1 for first, last in ranges) > 1000


def test_replacement_shows_progress_rate_and_time_left(start_loaded_cluster):
    cluster = start_loaded_cluster(shard_count=1, max_transfer_rate="800KB")
    cluster.run_admin_command("verify")  # Its checkpoint puts the data into paced files.
    command = ("replace-node", "n1", cluster.add_node())
    cluster.run_admin_command(*command)
    wait_until(
        lambda: re.search(
            r"in progress, about .* left", cluster.run_admin_command("status").stdout
        ),
        "status estimates the time left",
    )
    assert re.search(r"\d+%.*/s.* left", cluster.run_admin_command(*command, "--wait").stderr)
    cluster.run_admin_command("failover", "--shard", 0)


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


def test_rolling_restart_fails_no_request_and_primaries_spread_again(start_loaded_cluster):
    cluster = start_loaded_cluster("--replica-reads", shard_count=3, primary_spread_delay="1s")
    for name in cluster.node_names:
        cluster.kill_node(name, signal.SIGTERM)
        assert name not in count_copies(cluster, "primary")
        assert "clients still use" not in cluster.read_log(name)
        cluster.start_cluster()
    wait_until(lambda: len(count_copies(cluster, "primary")) == 3, "each node has one primary")


def test_thousands_of_separate_slots_migrate_in_one_operation(start_cluster):
    cluster = start_cluster(shard_count=2)
    keys = [f"key:{index}" for index in range(200)]
    client = cluster.create_client()
    for key in keys:
        client.execute_command("SET", key, key)
    cluster.migrate_slots(",".join(map(str, range(0, 8192, 2))), 1)
    assert [cluster.find_shard(slot) for slot in (0, 1, 8190, 8191)] == [1, 0, 1, 0]
    assert [client.execute_command("GET", key).decode() for key in keys] == keys
