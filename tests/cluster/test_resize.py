"""`pinkv resize` under checked load."""

import json
import re
from collections import Counter
from datetime import UTC, datetime

from harness import wait_until


def count_copies(cluster):
    shards = cluster.get_status()["shards"]
    return Counter(copy["node"] for shard in shards for copy in shard["copies"])


def list_shard_ids(cluster):
    return [shard["id"] for shard in cluster.get_status()["shards"] if shard["slots"]]


def test_cluster_grows_onto_new_nodes_and_shrinks_off_them(start_loaded_cluster):
    cluster = start_loaded_cluster(spare_node_count=3, max_transfer_rate="1MB")
    cluster.run_admin_command("verify")  # Its checkpoint puts the data into paced files.
    new_nodes = [cluster.add_node() for _ in range(3)]
    plan = cluster.run_admin_command("resize", "--shards", 4, "--dry-run").stdout
    assert plan.startswith("add shards 2, 3\n")
    assert re.search(r"^A resize would make \d+ moves of .* in total", plan, re.MULTILINE)
    assert len(cluster.get_status()["shards"]) == 2

    result = cluster.run_admin_command("resize", "--shards", 4, "--wait")
    assert "(resize: add 2 shards)" in result.stdout
    assert re.search(r"\d+%.* of \d+ moves done", result.stderr)
    assert list_shard_ids(cluster) == [0, 1, 2, 3]
    assert count_copies(cluster) == dict.fromkeys(cluster.node_names, 2)

    flags = ("--shards", 2, "--drain", ",".join(new_nodes))
    assert "remove shards 2, 3\n" in cluster.run_admin_command("resize", *flags, "--dry-run").stdout
    cluster.run_admin_command("resize", *flags, "--wait")
    assert count_copies(cluster) == {"n1": 2, "n2": 2, "n3": 2}
    assert [node["name"] for node in cluster.get_status()["nodes"] if node["retired"]] == new_nodes


def test_resize_outlasts_a_dead_node_and_a_cancellation(start_loaded_cluster):
    def has_running_migration():
        operations = cluster.get_status()["operations"]
        return any(o["type"] == "migration" and o["state"] == "running" for o in operations)

    cluster = start_loaded_cluster(node_count=5, max_transfer_rate="1MB", has_faults=True)
    cluster.run_admin_command("verify")
    output = cluster.run_admin_command("resize", "--shards", 4).stdout
    wait_until(has_running_migration, "a migration runs")
    cluster.run_admin_command("cancel", re.search(r"operation (\d+)", output)[1])
    wait_until(lambda: not has_running_migration(), "the migrations are cancelled")
    cluster.run_admin_command("resize", "--shards", 5)
    cluster.kill_node("n1")
    cluster.run_admin_command("resize", "--shards", 5, "--wait")
    assert list_shard_ids(cluster) == [0, 1, 2, 3, 4]
    cluster.start_node("n1")


def test_archive_restores_the_writes_of_added_and_removed_shards(start_cluster, tmp_path):
    def write_keys(value):
        for key in keys:
            client.execute_command("APPEND", key, value)

    def get_restorable_time():
        output = cluster.run_admin_command("archive", "status", "--json").stdout
        return json.loads(output)["restorable_until"]

    cluster = start_cluster()
    url = f"file://{tmp_path}"
    keys = [f"key:{index}" for index in range(100)]
    client = cluster.create_client()
    cluster.run_admin_command("archive", "start", "--url", url, "--wait")
    for shard_count in (4, 1, 3):
        cluster.run_admin_command("resize", "--shards", shard_count)
        write_keys("during")
        cluster.run_admin_command("resize", "--shards", shard_count, "--wait")
        write_keys(shard_count)
    end_time = datetime.now(UTC)
    wait_until(
        lambda: datetime.fromisoformat(get_restorable_time() or "2000-01-01T00:00Z") > end_time,
        "the last write is restorable",
    )
    target = start_cluster()
    target.run_admin_command("restore", "--url", url)
    reader = target.create_client()
    assert {reader.execute_command("GET", key) for key in keys} == {b"during4during1during3"}


def test_balancer_is_paused_and_resumed(cluster):
    assert not cluster.get_status()["balancer_paused"]
    for _ in range(2):
        cluster.run_admin_command("balancer", "pause")
    wait_until(
        lambda: "The balancer is paused" in cluster.run_admin_command("status").stdout,
        "status shows the pause",
    )
    cluster.run_admin_command("balancer", "resume")
    wait_until(lambda: not cluster.get_status()["balancer_paused"], "the pause has ended")
