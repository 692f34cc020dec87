"""Stock clients with timeouts get past a frozen primary. bench/client-outages measures how soon."""

import time
from contextlib import ExitStack

import pytest

from harness import wait_until
from harness.stock_client import StockClient

# One for each of the three shards.
KEYS = ("b", "c", "a")


@pytest.mark.parametrize(
    "name", ["ioredis", "node-redis", pytest.param("redis-py", marks=pytest.mark.conda)]
)
def test_writes_resume_while_the_old_primary_is_frozen(start_cluster, name):
    cluster = start_cluster(shard_count=len(KEYS))
    node = cluster.get_primary(0)["node"]
    with ExitStack() as stack:
        client = stack.enter_context(StockClient(name, "tuned", cluster.get_seeds(), KEYS[:1]))
        wait_until(lambda: client.has_written_since(0), "the client has written every key")
        cluster.pause_node(node)
        stack.callback(cluster.resume_node, node)
        wait_until(lambda: cluster.get_primary(0)["node"] != node, "the shard has failed over")
        failover_time = time.monotonic()
        wait_until(lambda: client.has_written_since(failover_time), "the writes have resumed")
