"""A stream and its consumer group through every move of their data, and blocked readers."""

import random
import time

import pytest

from harness import compute_slot, wait_until

KEY = "{a}stream"
SLOT = compute_slot(KEY)


def get_primary_node(cluster):
    return cluster.get_primary(cluster.find_shard(SLOT))["node"]


class StreamModel:
    """Its IDs are "N-0", and the consumers of its one group take turns."""

    def __init__(self):
        self.random = random.Random(1)
        self.last_number = 0
        self.delivered_number = 0
        self.entries = {}
        self.pending = {}

    def edit_stream(self, cluster):
        """Leaves a tombstone at the head, and removals among the entries and pending entries."""
        with cluster.connect_to_primary(KEY) as connection:
            if self.last_number == 0:
                connection.execute_command("XGROUP", "CREATE", KEY, "g", 0, "MKSTREAM")
            numbers = range(self.last_number + 1, self.last_number + 8001)
            self.entries |= {number: self.random.randbytes(100) for number in numbers}
            self.last_number = numbers[-1]
            connection.execute_pipeline([("XADD", KEY, n, "f", self.entries[n]) for n in numbers])
            for consumer in (b"first", b"second"):
                expected = [n for n in self.entries if n > self.delivered_number][:3000]
                request = ("XREADGROUP", "GROUP", "g", consumer, "COUNT", 3000, "STREAMS", KEY, ">")
                assert connection.execute_command(*request)[0][1] == self.format_entries(expected)
                self.delivered_number = expected[-1]
                self.pending |= dict.fromkeys(expected, consumer)
            for command, state in (
                (("XACK", KEY, "g"), self.pending),
                (("XDEL", KEY), self.entries),
            ):
                removed = self.random.sample(sorted(state), 2000)
                assert connection.execute_command(*command, *removed) == len(removed)
                for number in removed:
                    del state[number]
            assert (
                connection.execute_command("XTRIM", KEY, "MAXLEN", len(self.entries) - 999) == 999
            )
            self.entries = dict(list(self.entries.items())[999:])

    def format_entries(self, numbers):
        return [[b"%d-0" % number, [b"f", self.entries[number]]] for number in numbers]

    def check_stream(self, cluster):
        with cluster.connect_to_primary(KEY) as connection:
            entries = connection.execute_command("XRANGE", KEY, "-", "+")
            has_entries = entries == self.format_entries(self.entries)
            assert has_entries
            for owner in ([], [b"second"]):
                pending = connection.execute_command("XPENDING", KEY, "g", "-", "+", 10**6, *owner)
                has_pending_entries = [entry[:2] for entry in pending] == [
                    [b"%d-0" % number, consumer]
                    for number, consumer in self.pending.items()
                    if owner in ([], [consumer])
                ]
                assert has_pending_entries, owner
            reply = connection.execute_command("XINFO", "STREAM", KEY)
            assert reply[reply.index(b"entries-added") + 1] == self.last_number


def test_stream_survives_a_failover_a_sync_a_migration_and_a_backup(start_cluster, tmp_path):
    cluster = start_cluster()
    model = StreamModel()

    def fail_over_to_new_node():
        new_node = cluster.add_node()
        cluster.run_admin_command("replace-node", get_primary_node(cluster), new_node, "--wait")
        if get_primary_node(cluster) != new_node:
            shard = cluster.find_shard(SLOT)
            cluster.run_admin_command("failover", "--shard", shard, "--to-node", new_node, "--wait")

    for move in (
        lambda: cluster.restart_node(get_primary_node(cluster)),
        fail_over_to_new_node,
        lambda: cluster.migrate_slots(SLOT, 1 - cluster.find_shard(SLOT)),
    ):
        model.edit_stream(cluster)
        move()
        cluster.wait_until_healthy()
        model.check_stream(cluster)
    cluster.run_admin_command("verify")

    cluster.run_admin_command("backup", "--output-dir", tmp_path / "backup")
    target = start_cluster(shard_count=1)
    target.run_admin_command("restore", "--input-dir", tmp_path / "backup")
    model.check_stream(target)
    model.edit_stream(target)
    model.check_stream(target)


def count_blocked_clients(connection):
    return connection.execute_command("CLIENT", "LIST", "FLAGS", "b").count(b"\n")


def start_blocked_reader(cluster, writer, *request):
    expected_count = count_blocked_clients(writer) + 1
    connection = cluster.connect_to_primary(KEY)
    connection.send_command(*request)
    wait_until(lambda: count_blocked_clients(writer) == expected_count, "the reader blocks")
    return connection


def test_entry_wakes_every_reader_and_one_consumer_of_each_group(cluster):
    def start_consumer(group, name):
        request = ("XREADGROUP", "GROUP", group, name, "BLOCK", 0, "STREAMS", KEY, ">")
        return start_blocked_reader(cluster, writer, *request)

    with cluster.connect_to_primary(KEY) as writer:
        request = ("XREAD", "BLOCK", 0, "STREAMS", "{a}absent", KEY, 0, "$")
        readers = [start_blocked_reader(cluster, writer, *request)]
        writer.execute_command("XGROUP", "CREATE", KEY, "g", 0, "MKSTREAM")
        writer.execute_command("XGROUP", "CREATE", KEY, "h", 0)
        readers += [start_blocked_reader(cluster, writer, *request), start_consumer("h", "a")]
        start_consumer("g", "gone").close()
        wait_until(lambda: count_blocked_clients(writer) == len(readers), "the close is noticed")
        rivals = [start_consumer("g", name) for name in "ab"]
        assert len(writer.execute_command("XINFO", "CONSUMERS", KEY, "g")) == 3

        writer.execute_command("XADD", KEY, 1, "f", "v")
        for reader in readers:
            with reader:
                assert reader.read_reply() == [[KEY.encode(), [[b"1-0", [b"f", b"v"]]]]]
        wait_until(lambda: writer.execute_command("XPENDING", KEY, "g")[0] == 1, "one gets it")
        ((winner, _),) = writer.execute_command("XPENDING", KEY, "g")[3]
        writer.execute_command("XGROUP", "DESTROY", KEY, "g")
        with rivals.pop([b"a", b"b"].index(winner)) as connection:
            assert connection.read_reply()[0][1][0][0] == b"1-0"
        with rivals.pop() as connection:
            assert connection.socket.recv(8) == b"-NOGROUP"


def test_waiting_consumers_do_not_keep_waking_each_other(cluster):
    with cluster.connect_to_primary(KEY) as writer:
        writer.execute_command("XGROUP", "CREATE", KEY, "g", 0, "MKSTREAM")
        request = ("XREADGROUP", "BLOCK", 0, "GROUP", "g")
        consumers = [
            start_blocked_reader(cluster, writer, *request, name, "STREAMS", KEY, ">")
            for name in "abc"
        ]
        time.sleep(1.2)
        writer.execute_command("XSETID", KEY, 5)

        def is_unmodified():
            writer.execute_command("WATCH", KEY)
            time.sleep(1.5)
            return writer.execute_pipeline([("MULTI",), ("XLEN", KEY), ("EXEC",)])[-1] == [0]

        wait_until(is_unmodified, "the consumers stop writing their seen times")
        for consumer in consumers:
            consumer.close()


@pytest.mark.parametrize("command", [("XREAD",), ("XREADGROUP", "GROUP", "g", "c")])
def test_migration_redirects_a_blocked_reader(cluster, command):
    with cluster.connect_to_primary(KEY) as writer:
        writer.execute_command("XGROUP", "CREATE", KEY, "g", 0, "MKSTREAM")
        start_id = "$" if command == ("XREAD",) else ">"
        reader = start_blocked_reader(
            cluster, writer, *command, "BLOCK", 0, "STREAMS", KEY, start_id
        )
    cluster.migrate_slots(SLOT, 1 - cluster.find_shard(SLOT))
    with reader:
        assert reader.socket.recv(6) == b"-MOVED"
