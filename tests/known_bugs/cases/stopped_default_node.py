"""Promise: a graceful stop fails no request of redis-py.

Trigger: the node with the primary of slot 0 stops while redis-py 4 uses only another shard.
Expected: ZUNIONSTORE succeeds. Actual: the client sends COMMAND GETKEYS to the stopped node, and
raises ConnectionError. The control calls `set_default_node` first, as docs/clients.md recommends.
"""

import logging
import signal

import redis

from multi_host_cluster import MultiHostCluster, run_script


def check_promise(arguments):
    logging.disable(logging.CRITICAL)
    with MultiHostCluster(shard_count=2, node_flags={"--segment-size": "4MiB"}) as cluster:
        host, port = cluster.get_primary(1)["address"].split(":")
        client = redis.RedisCluster(host, int(port))
        cluster.kill_node(cluster.get_primary(0)["node"], signal.SIGTERM)
        if arguments.control:
            client.set_default_node(client.get_node_from_key("{a}union"))
        try:
            client.zunionstore("{a}union", ["{a}source"])
        except redis.ConnectionError as error:
            return True, f"redis-py {redis.__version__} raised {error!r}"
        return False, "ZUNIONSTORE succeeded"


run_script(check_promise)
