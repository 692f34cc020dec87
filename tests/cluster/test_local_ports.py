"""Ports of nodes that share a host."""


def test_copies_leave_the_ports_of_a_stopped_node_free(start_cluster):
    cluster = start_cluster(node_count=4, shard_count=4)
    cluster.kill_node("n2")
    for _ in range(3):
        cluster.run_admin_command("add-shard", "--wait")
    cluster.start_node("n2")
    cluster.wait_until_healthy()
