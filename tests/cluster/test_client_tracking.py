"""A client that caches its reads is told of every change."""

import pytest

from harness import Connection, compute_slot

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
