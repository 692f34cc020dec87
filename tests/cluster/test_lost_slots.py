"""Slots whose migration `recover-shard` has cut from the log."""

import pytest

from harness import Connection, ReplyError, compute_slot, wait_until

RESTORED_KEY = "{restored}:counter"
ACCEPTED_KEY = "{accepted}:counter"


def lose_slots(cluster, shard_id, slots):
    """Migrates `slots` to the shard while one copy is down, and destroys the other two."""
    survivor, replica = (copy["node"] for copy in cluster.get_copies(shard_id, "replica"))
    destroyed_nodes = [cluster.get_primary(shard_id)["node"], replica]
    cluster.kill_node(survivor)
    cluster.migrate_slots(slots, shard_id)
    for name in destroyed_nodes:
        cluster.pause_node(name)
    for name in destroyed_nodes:
        cluster.wipe_node(name)
    cluster.start_node(survivor)
    wait_until(
        lambda: (
            "has missed the migration"
            in cluster.run_admin_command("recover-shard", shard_id, check=False).stderr
        ),
        "the dry run names the slots",
    )
    cluster.run_admin_command("recover-shard", shard_id, "--accept-data-loss", "--wait")


def find_loss_details(cluster):
    conditions = cluster.get_status()["conditions"]
    return [condition["detail"] for condition in conditions if condition["name"] == "slots_lost"]


def test_lost_slots_fail_until_they_are_restored_or_accepted(start_cluster, tmp_path):
    cluster = start_cluster(node_count=6)
    restored_slot, accepted_slot = compute_slot(RESTORED_KEY), compute_slot(ACCEPTED_KEY)
    slots = ",".join(map(str, sorted([restored_slot, accepted_slot])))
    cluster.migrate_slots(slots, 0)
    with cluster.create_client() as client:
        for key in (RESTORED_KEY, ACCEPTED_KEY):
            client.execute_command("SET", key, 41)
    cluster.run_admin_command("backup", "--output-dir", tmp_path)
    lose_slots(cluster, 1, slots)

    [detail] = wait_until(lambda: find_loss_details(cluster), "status names the lost slots")
    assert f"pinkv accept-loss --slots {slots}" in detail
    with Connection(cluster.get_primary(1)["address"]) as primary:
        for command in (("INCR", RESTORED_KEY), ("GET", ACCEPTED_KEY), ("DBSIZE",), ("SCAN", 0)):
            with pytest.raises(ReplyError, match=r"^ERR data loss"):
                primary.execute_command(*command)
        primary.execute_command("MULTI")
        primary.execute_command("INCR", RESTORED_KEY)
        with pytest.raises(ReplyError, match="data loss"):
            primary.execute_command("EXEC")

    cluster.run_admin_command("restore", "--input-dir", tmp_path, "--slots", restored_slot)
    with cluster.create_client() as client:
        assert client.execute_command("INCR", RESTORED_KEY) == 42
        with pytest.raises(ReplyError, match=r"^ERR data loss"):
            client.execute_command("INCR", ACCEPTED_KEY)
        command = ("accept-loss", "--slots", slots)
        assert f"Slots {accepted_slot} serve again" in cluster.run_admin_command(*command).stdout
        assert client.execute_command("INCR", ACCEPTED_KEY) == 1
        assert "None of the slots" in cluster.run_admin_command(*command).stdout
        assert client.execute_command("MGET", RESTORED_KEY) == [b"42"]
    wait_until(lambda: not find_loss_details(cluster), "the condition is cleared")
