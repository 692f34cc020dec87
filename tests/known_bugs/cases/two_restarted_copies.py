"""Promise G14: a shard serves while its primary and one other voter reach each other.

Trigger: all three nodes are killed at once, and only the primary and one replica return.
Expected: the shard serves. Actual: `cannot seal` until the third node returns or the operator
accepts a data loss. The control starts all three.
"""

from multi_host_cluster import MultiHostCluster, execute_until_accepted, run_script


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        cluster.create_client().execute_command("SET", "cart", "1")
        absent_node = None if arguments.control else cluster.get_copies(0, "replica")[0]["node"]
        for stop_node in (cluster.pause_node, cluster.kill_node):
            for name in cluster.seeds:
                stop_node(name)
        for name in set(cluster.seeds) - {absent_node}:
            cluster.start_node(name)
        value = execute_until_accepted(cluster.create_client(timeout=10), 40, "GET", "cart")
        return value != b"1", f"GET returned {value!r}; {cluster.get_shard(0)['detail'][:200]}"


run_script(check_promise)
