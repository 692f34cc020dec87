"""Exercises the state that a node's event loops share. CI also runs it under ThreadSanitizer."""


def test_moves_on_nodes_with_several_event_loops(start_cluster):
    cluster = start_cluster(shard_count=3, threads=3, memory="1GiB")
    load = cluster.start_load(
        "--keys=3000", "--members=5000", "--rate=500", "--connections=4", "--duration=1h"
    )
    load.wait_for_measurement()

    slot = load.get_leaderboard_slot()
    target_shard = (cluster.find_shard(slot) + 1) % 3
    cluster.migrate_slots(slot, target_shard)
    cluster.run_admin_command("replace-node", "n1", cluster.add_node(), "--wait")
    cluster.wait_until_healthy()
    cluster.run_admin_command("failover", "--shard", target_shard)
    cluster.restart_node("n2")
    cluster.wait_until_healthy()

    load.stop_load()
    cluster.run_admin_command("verify")
    assert cluster.find_shard(slot) == target_shard
