"""Lists through every move of their data, and blocked clients on real sockets."""

import random
import signal
from collections import deque

import pytest

from harness import compute_slot, encode_request, wait_until

KEYS = ("{a}small", "{a}large")
SLOT = compute_slot("a")


class ListModel:
    def __init__(self):
        self.random = random.Random(1)
        self.lists = {key: deque() for key in KEYS}

    def edit_lists(self, cluster):
        """Leaves cancelled entries and tombstones at both ends, and fractional positions."""
        with cluster.create_client() as client:
            for key, count in zip(KEYS, (4, 20_000), strict=True):
                elements = self.lists[key]
                added = [self.random.randbytes(50) for _ in range(count)]
                elements.extend(added)
                assert client.execute_command("RPUSH", key, *added) == len(elements)
                for popped_count in (count // 4, 1):
                    popped = [elements.popleft() for _ in range(popped_count)]
                    assert client.execute_command("LPOP", key, popped_count) == popped
                for index in range(min(count // 4, 80)):
                    elements.insert(1, b"%d" % index)
                    client.execute_command("LINSERT", key, "AFTER", elements[0], index)
                elements.rotate()
                assert client.execute_command("LMOVE", key, key, "RIGHT", "LEFT") == elements[0]
                client.execute_command("LTRIM", key, 0, -1 - count // 10)
                for _ in range(count // 10):
                    elements.pop()

    def check_lists(self, cluster):
        with cluster.create_client() as client:
            for key, elements in self.lists.items():
                is_equal = client.execute_command("LRANGE", key, 0, -1) == list(elements)
                assert is_equal, key
                middle = len(elements) // 2
                assert client.execute_command("LINDEX", key, middle) == elements[middle]
            encodings = [client.execute_command("OBJECT", "ENCODING", key) for key in KEYS]
        assert encodings == [b"listpack", b"quicklist"]


def test_lists_survive_a_failover_a_sync_a_migration_and_a_backup(start_cluster, tmp_path):
    cluster = start_cluster()
    model = ListModel()

    def get_primary_node():
        return cluster.get_primary(cluster.find_shard(SLOT))["node"]

    def fail_over_to_new_node():
        new_node = cluster.add_node()
        cluster.run_admin_command("replace-node", get_primary_node(), new_node, "--wait")
        if get_primary_node() != new_node:
            shard = cluster.find_shard(SLOT)
            cluster.run_admin_command("failover", "--shard", shard, "--to-node", new_node, "--wait")

    for move in (
        lambda: cluster.restart_node(get_primary_node()),
        fail_over_to_new_node,
        lambda: cluster.migrate_slots(SLOT, 1 - cluster.find_shard(SLOT)),
    ):
        model.edit_lists(cluster)
        move()
        cluster.wait_until_healthy()
        model.check_lists(cluster)
    cluster.run_admin_command("verify")

    cluster.run_admin_command("backup", "--output-dir", tmp_path / "backup")
    target = start_cluster(shard_count=1)
    target.run_admin_command("restore", "--input-dir", tmp_path / "backup")
    model.check_lists(target)
    model.edit_lists(target)
    model.check_lists(target)


def count_blocked_clients(connection):
    return connection.execute_command("CLIENT", "LIST", "FLAGS", "b").count(b"\n")


def start_blocked_client(cluster, observer):
    expected_count = count_blocked_clients(observer) + 1
    connection = cluster.connect_to_primary("a")
    connection.socket.sendall(encode_request("BLPOP", "a", 0))
    wait_until(lambda: count_blocked_clients(observer) == expected_count, "the client blocks")
    return connection


def test_client_that_has_closed_its_socket_consumes_nothing(cluster):
    with cluster.connect_to_primary("a") as observer:
        for count in range(1, 51):
            start_blocked_client(cluster, observer).close()
            observer.execute_command("RPUSH", "a", "job")
            assert observer.execute_command("LPOP", "a") == b"job", count


@pytest.mark.parametrize("has_successor", [True, False])
def test_stopping_node_does_not_wait_for_a_blocked_client(cluster, has_successor):
    node = cluster.get_primary(cluster.find_shard(SLOT))["node"]
    with cluster.connect_to_primary("a") as observer:
        blocked = start_blocked_client(cluster, observer)
    if not has_successor:
        for other in set(cluster.node_names) - {node}:
            cluster.kill_node(other)
    cluster.kill_node(node, signal.SIGTERM)
    with blocked:
        assert blocked.socket.recv(6) in ([b"-MOVED"] if has_successor else [b"-TRYAG", b""])
    assert "clients still use port" not in cluster.read_log(node)
