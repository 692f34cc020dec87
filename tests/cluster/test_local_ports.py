"""Ports of nodes that share a host."""


def test_copies_leave_the_ports_of_a_stopped_node_free(start_cluster):
    cluster = start_cluster(node_count=4, shard_count=4)
    cluster.kill_node("n2")
    for _ in range(3):
        cluster.run_admin_command("add-shard", "--wait")
    cluster.start_node("n2")
    cluster.wait_until_healthy()


def test_node_is_added_after_copies_have_left_their_block_of_ports(start_cluster):
    cluster = start_cluster(node_count=3, shard_count=4)
    for shard_id in range(4, 7):
        cluster.run_admin_command("add-shard", "--wait")
        cluster.run_admin_command("remove-shard", shard_id - 1, "--wait")
    name = cluster.add_node()
    cluster.kill_node(name)
    cluster.start_node(name)
    cluster.run_admin_command("replace-node", "n1", name, "--wait")
    cluster.wait_until_healthy()
