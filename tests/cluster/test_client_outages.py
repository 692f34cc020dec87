"""Stock clients get past a primary that stays frozen. bench/client-outages measures how soon."""

import time
from contextlib import ExitStack

import pytest

from harness import wait_until
from harness.stock_client import StockClient

# One for each of the three shards.
KEYS = ("b", "c", "a")


@pytest.mark.parametrize(
    ("name", "settings", "keys"),
    [
        ("ioredis", "default", KEYS),
        ("node-redis", "default", KEYS),
        ("glide", "default", KEYS),
        # No other shard is used, so none can give a hint.
        ("ioredis", "tuned", KEYS[:1]),
        ("node-redis", "tuned", KEYS[:1]),
        pytest.param("redis-py", "tuned", KEYS[:1], marks=pytest.mark.conda),
    ],
)
def test_writes_resume_while_the_old_primary_is_frozen(start_cluster, name, settings, keys):
    cluster = start_cluster(shard_count=len(KEYS))
    node = cluster.get_primary(0)["node"]
    with ExitStack() as stack:
        client = stack.enter_context(StockClient(name, settings, cluster.get_seeds(), keys))
        wait_until(lambda: client.has_written_since(0), "the client has written every key")
        cluster.pause_node(node)
        stack.callback(cluster.resume_node, node)
        wait_until(lambda: cluster.get_primary(0)["node"] != node, "the shard has failed over")
        failover_time = time.monotonic()
        wait_until(lambda: client.has_written_since(failover_time), "the writes have resumed")
