"""Unmodified Redis Cluster clients with their default settings."""

import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
import redis

from harness import compute_slot, wait_until

CLIENT_DIRECTORY = Path(__file__).parent / "clients"
COUNTER_COMMANDS = {
    "{counter}ioredis": ["node", CLIENT_DIRECTORY / "counter.js"],
    "{counter}redis-py": [sys.executable, CLIENT_DIRECTORY / "counter.py"],
    "{counter}phpredis": ["php", CLIENT_DIRECTORY / "counter.php"],
    "{counter}redis-cli": [sys.executable, CLIENT_DIRECTORY / "cli_counter.py"],
}


def test_planned_moves_cause_no_error_and_no_duplicate_increment(cluster):
    def read_counter(key):
        with cluster.create_client() as client:
            return int(client.execute_command("GET", key) or 0)

    def wait_for_increments():
        start_counts = {key: read_counter(key) for key in processes}

        def have_all_advanced():
            assert [key for key, process in processes.items() if process.poll() is not None] == []
            return all(read_counter(key) > count + 20 for key, count in start_counts.items())

        wait_until(have_all_advanced, "every client has sent more increments")

    slot = compute_slot("counter")
    source = cluster.find_shard(slot)
    with ExitStack() as stack:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        processes = {}
        for key, command in COUNTER_COMMANDS.items():
            process = subprocess.Popen([*command, cluster.get_seeds()[0], key], **pipes)
            processes[key] = stack.enter_context(process)
            stack.callback(process.kill)
        wait_for_increments()
        for shard_id in (1 - source, source):
            cluster.migrate_slots(slot, shard_id)
            wait_for_increments()
            cluster.run_admin_command("failover", "--shard", shard_id)
            wait_for_increments()

        for name in cluster.node_names:
            cluster.kill_node(name, signal.SIGTERM)
            wait_for_increments()
            cluster.start_cluster()

        primary_node = cluster.get_primary(source)["node"]
        cluster.run_admin_command("replace-node", primary_node, cluster.add_node(), "--wait")
        wait_for_increments()

        for key, process in processes.items():
            output = process.communicate(timeout=60)[0]
            assert process.returncode == 0
            assert int(output.split()[-1]) == read_counter(key)


def test_redis_py_runs_carts_sessions_and_leaderboards(cluster):
    client = redis.RedisCluster("127.0.0.1", cluster.ports[0])
    assert client.ping()
    assert client.hset("cart", mapping={"apple": 1, "pear": 2}) == 2
    assert client.hincrby("cart", "apple", 4) == 5
    assert client.hgetall("cart") == {b"apple": b"5", b"pear": b"2"}
    assert client.zadd("scores", {f"player{index}": index for index in range(1000)}) == 1000
    assert client.zincrby("scores", 2000.5, "player0") == 2000.5
    assert client.zrevrank("scores", "player999") == 1
    assert client.zrevrange("scores", 0, 0, withscores=True) == [(b"player0", 2000.5)]

    session_keys = {b"session:%d" % index for index in range(300)}
    pipeline = client.pipeline()
    for key in session_keys:
        pipeline.set(key, key, ex=3600)
    assert all(pipeline.execute())
    assert 0 < client.ttl("session:7") <= 3600
    assert set(client.scan_iter("session:*")) == session_keys
    assert set(client.mget_nonatomic(list(session_keys))) == session_keys
    assert client.delete(*session_keys) == len(session_keys)
    assert client.dbsize(target_nodes=client.PRIMARIES) == 2
    assert client.flushall()
    assert client.exists("cart", "scores") == 0


@pytest.mark.conda
def test_redis_py_routes_counted_keys_while_its_default_node_is_stopped(cluster):
    client = redis.RedisCluster("127.0.0.1", cluster.ports[0])
    default_primary = cluster.get_primary(cluster.find_shard(0))
    assert client.get_default_node().name == default_primary["address"]
    assert cluster.find_shard(compute_slot("a")) != cluster.find_shard(0)
    cluster.kill_node(default_primary["node"], signal.SIGTERM)

    assert client.zadd("{a}source", {"first": 1, "second": 2}) == 2
    assert client.zunionstore("{a}union", ["{a}source"]) == 2
    assert client.zinter(["{a}source", "{a}union"]) == [b"first", b"second"]
    assert client.zmpop(1, ["{a}union"], min=True)[0] == b"{a}union"
    assert client.execute_command("MSETEX", 2, "{a}x", "1", "{a}y", "2", "EX", 3600)
    pipeline = client.pipeline()
    for command in ("EVAL", "EVAL_RO"):
        pipeline.execute_command(command, "return redis.call('GET', KEYS[1])", 1, "{a}y", "b")
    assert pipeline.execute() == [b"2", b"2"]
    with pytest.raises(redis.exceptions.ClusterCrossSlotError):
        client.zunionstore("{a}union", ["{b}source"])


@pytest.mark.conda
def test_redis_py_pipelines_scripts_without_keys(shared_cluster):
    pipeline = redis.RedisCluster("127.0.0.1", shared_cluster.ports[0]).pipeline()
    for command in ("EVAL", "EVAL_RO"):
        pipeline.execute_command(command, "return #ARGV", 0)
        pipeline.execute_command(command, "return #ARGV", 0, "a", "b")
    assert pipeline.execute() == [0, 2, 0, 2]


def test_redis_cli_cluster_check_passes(shared_cluster):
    command = ["redis-cli", "--cluster", "check", shared_cluster.get_primary(0)["address"]]
    assert "All 16384 slots covered" in subprocess.check_output(command, text=True, timeout=60)
