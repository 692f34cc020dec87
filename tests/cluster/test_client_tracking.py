"""A client that caches its reads is told of every change."""

import time

import pytest

from harness import Connection, compute_slot, wait_until

FLUSH = [b"invalidate", None]


def open_tracking_connection(address, *options):
    connection = Connection(address)
    connection.execute_command("hello", 3)
    connection.execute_command("client", "tracking", "on", *options)
    return connection


@pytest.mark.parametrize("options", [(), ("bcast", "prefix", "price")])
def test_an_expiry_invalidates_a_key(shared_cluster, options):
    key = f"price{len(options)}"
    address = shared_cluster.get_primary(shared_cluster.find_shard(compute_slot(key)))["address"]
    with Connection(address) as writer, open_tracking_connection(address, *options) as reader:
        writer.execute_command("set", key, 1, "px", 300)
        if options:
            assert reader.read_reply() == [b"invalidate", [key.encode()]]
        elif reader.execute_command("get", key) is None:
            writer.execute_command("set", key, 1)
        assert reader.read_reply() == [b"invalidate", [key.encode()]]


def test_a_failover_a_handoff_and_a_flush_invalidate_all_keys(cluster):
    slot = compute_slot("price")
    shard = cluster.find_shard(slot)
    for change in (
        lambda: cluster.run_admin_command("flush", "--yes"),
        lambda: cluster.run_admin_command("failover", "--shard", shard, "--wait"),
        lambda: cluster.migrate_slots(slot, 1 - shard),
    ):
        with open_tracking_connection(cluster.get_primary(shard)["address"]) as reader:
            reader.execute_command("get", "price")
            change()
            assert reader.read_reply() == FLUSH


def test_a_replica_invalidates_each_key_after_its_reply(shared_cluster):
    shard = shared_cluster.find_shard(compute_slot("stock"))
    shared_cluster.create_client().execute_command("set", "stock", 5)
    with open_tracking_connection(
        shared_cluster.get_copies(shard, "replica")[0]["address"]
    ) as reader:
        reader.execute_command("readonly")
        assert reader.execute_command("get", "stock") == b"5"
        assert reader.read_reply() == [b"invalidate", [b"stock"]]


def test_a_read_that_follows_an_uncommitted_own_write_stays_tracked(shared_cluster):
    address = shared_cluster.get_primary(shared_cluster.find_shard(compute_slot("own")))["address"]
    with Connection(address) as writer, open_tracking_connection(address, "noloop") as reader:
        reader.execute_pipeline([("get", "own"), ("set", "own", 1), ("get", "own")])
        writer.execute_command("set", "own", 2)
        assert reader.read_reply() == [b"invalidate", [b"own"]]


def test_a_full_table_invalidates_the_keys_that_it_drops(start_cluster):
    address = start_cluster(shard_count=1).get_primary(0)["address"]
    keys = [b"%d" % index + b"x" * 60_000 for index in range(400)]
    invalidated = set()
    with open_tracking_connection(address) as reader, Connection(address) as writer:

        def execute(*command):
            reader.send_command(*command)
            while isinstance(reply := reader.read_reply(), list):
                invalidated.update(reply[1])

        for key in keys:
            execute("get", key)
        assert 0 < len(invalidated) < len(keys)
        writer.execute_pipeline(("set", key, 1) for key in keys)
        while len(invalidated) < len(keys):
            invalidated.update(reader.read_reply()[1])


def test_a_command_that_fails_after_removing_expired_fields_invalidates_its_key(shared_cluster):
    address = shared_cluster.get_primary(shared_cluster.find_shard(compute_slot("bag")))["address"]
    with Connection(address) as writer, open_tracking_connection(address) as reader:
        # The active expiry may come first in some rounds.
        for _ in range(5):
            writer.execute_command("hset", "bag", "name", "text", "item", 1)
            writer.execute_command("hpexpire", "bag", 60, "fields", 1, "item")
            if reader.execute_command("hexists", "bag", "item") == 0:
                writer.execute_command("hset", "bag", "name", "text")
            else:
                deadline = time.monotonic() + 0.1
                while time.monotonic() < deadline:
                    writer.execute_pipeline([("hincrby", "bag", "name", 1)])
            assert reader.read_reply() == [b"invalidate", [b"bag"]]


def test_a_read_that_fails_with_wrongtype_is_tracked(shared_cluster):
    address = shared_cluster.get_primary(shared_cluster.find_shard(compute_slot("type")))["address"]
    with Connection(address) as writer, open_tracking_connection(address) as reader:
        writer.execute_command("sadd", "type", 1)
        script = "return redis.pcall('get', KEYS[1]).err ~= nil"
        assert reader.execute_command("eval_ro", script, 1, "type") == 1
        writer.execute_command("set", "type", 1)
        assert reader.read_reply() == [b"invalidate", [b"type"]]


def test_a_script_that_began_before_the_first_tracking_client_invalidates(start_cluster):
    address = start_cluster(shard_count=1).get_primary(0)["address"]
    script = """
        repeat until redis.call('pubsub', 'numsub', 'signal')[2] > 0
        return redis.call('set', '{a}undeclared', 1)"""
    with Connection(address) as writer, Connection(address) as observer:
        writer.send_command("eval", script, 1, "a")
        wait_until(
            lambda: b"cmd=eval" in observer.execute_command("client", "list"), "the script runs"
        )
        with open_tracking_connection(address) as reader:
            assert reader.execute_command("get", "{a}undeclared") is None
            observer.execute_command("subscribe", "signal")
            assert writer.read_reply() == "OK"
            assert reader.read_reply() == [b"invalidate", [b"{a}undeclared"]]


def test_noloop_does_not_hide_an_earlier_uncommitted_write_of_another_client(start_cluster):
    cluster = start_cluster(shard_count=1)
    address = cluster.get_primary(0)["address"]
    replica_nodes = [copy["node"] for copy in cluster.get_copies(0, "replica")]
    with (
        Connection(address) as writer,
        Connection(address) as observer,
        open_tracking_connection(address, "noloop") as reader,
    ):
        reader.execute_command("hgetall", "cart")
        for node in replica_nodes:
            cluster.pause_node(node)
        for connection, name in ((writer, "hset"), (reader, "hsetnx")):
            connection.send_command(name, "cart", name, 1)
            statistic = f"cmdstat_{name}:".encode()
            wait_until(
                lambda text=statistic: text in observer.execute_command("info", "commandstats"),
                f"{name} has executed",
            )
        for node in replica_nodes:
            cluster.resume_node(node)
        replies = [reader.read_reply(), reader.read_reply()]
        assert [b"invalidate", [b"cart"]] in replies or FLUSH in replies


def test_an_invalidation_that_arrives_before_a_client_blocks_is_sent(start_cluster):
    address = start_cluster(shard_count=1).get_primary(0)["address"]
    script = "repeat until redis.call('pubsub', 'numsub', 'signal')[2] > 0"
    with (
        Connection(address) as lock_holder,
        Connection(address) as writer,
        open_tracking_connection(address) as reader,
    ):
        reader.execute_command("get", "price")
        for connection, command in (
            (lock_holder, ("eval", script, 1, "queue")),
            (reader, ("blpop", "queue", 0)),
        ):
            connection.send_command(*command)
            wait_until(
                lambda name=command[0]: (
                    f"cmd={name}" in str(writer.execute_command("client", "list"))
                ),
                f"{command[0]} has started",
            )
        writer.execute_command("set", "price", 1)
        writer.execute_command("subscribe", "signal")
        assert reader.read_reply() == [b"invalidate", [b"price"]]
