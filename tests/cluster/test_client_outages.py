"""Stock clients get past a frozen primary, and past one that dies while etcd is down."""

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


@pytest.mark.parametrize("name", ["ioredis", "node-redis", "glide"])
def test_default_client_uses_other_shards_during_a_freeze_and_all_after_it(start_cluster, name):
    cluster = start_cluster(shard_count=len(KEYS))
    node = cluster.get_primary(0)["node"]
    other_keys = [
        key for shard, key in enumerate(KEYS) if cluster.get_primary(shard)["node"] != node
    ]
    assert other_keys
    with StockClient(name, "default", cluster.get_seeds(), KEYS) as client:
        wait_until(lambda: client.has_written_since(0), "the client has written every key")
        with ExitStack() as stack:
            cluster.pause_node(node)
            stack.callback(cluster.resume_node, node)
            wait_until(lambda: cluster.get_primary(0)["node"] != node, "the shard has failed over")
            failover_time = time.monotonic()
            wait_until(
                lambda: all(client.success_times[key][-1] > failover_time for key in other_keys),
                "the other shards have answered writes",
            )
        resume_time = time.monotonic()
        wait_until(lambda: client.has_written_since(resume_time), "the writes have resumed")


@pytest.mark.parametrize(
    "name", ["ioredis", "node-redis", "glide", pytest.param("redis-py", marks=pytest.mark.conda)]
)
def test_default_client_finds_the_new_primary_without_etcd(start_cluster, name):
    cluster = start_cluster(node_count=5, shard_count=len(KEYS))
    node = cluster.get_primary(0)["node"]
    seeds = dict(zip(cluster.node_names, cluster.get_seeds(), strict=True))
    copy_nodes = {copy["node"] for copy in cluster.get_copies(0)}
    # This node has no copy of the shard, so only an announcement tells it of the new primary.
    other_seed = next(seed for other, seed in seeds.items() if other not in copy_nodes)
    with StockClient(name, "default", cluster.get_seeds(), KEYS) as client:
        wait_until(lambda: client.has_written_since(0), "the client has written every key")
        cluster.kill_node("etcd")
        cluster.kill_node(node)
        kill_time = time.monotonic()
        wait_until(lambda: client.has_written_since(kill_time + 2), "the writes have resumed")
        print(f"{name}: {client.find_longest_outage(kill_time, time.monotonic()):.2f} s")
    with StockClient(name, "default", [other_seed], KEYS) as client:
        wait_until(lambda: client.has_written_since(0), "a new client has written every key")
    cluster.start_cluster()
    cluster.wait_until_healthy()
