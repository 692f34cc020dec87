"""A check-and-set of a stock client never overwrites a newer write, wherever it sends its block."""

import select
import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import compute_slot, wait_until

CLIENT_DIRECTORY = Path(__file__).parent / "outage_clients"
TCP_REPAIR = 19


@contextmanager
def run_watcher(name, seeds, key):
    """Yields a function that runs one step of watcher.mjs and returns its result."""
    if name == "redis-py":
        program = [sys.executable, CLIENT_DIRECTORY / "watcher.py"]
    else:
        program = ["node", CLIENT_DIRECTORY / "watcher.mjs"]
        if not (CLIENT_DIRECTORY / "node_modules").exists():
            subprocess.run(["npm", "ci"], cwd=CLIENT_DIRECTORY, check=True)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([*program, name, ",".join(seeds), key], text=True, **pipes) as process:

        def run_step(step):
            print(step, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield run_step


def fail_over(cluster, key):
    shard = cluster.find_shard(compute_slot(key))
    cluster.run_admin_command("failover", "--shard", shard, "--wait")
    cluster.wait_until_healthy()


def migrate_key(cluster, key):
    slot = compute_slot(key)
    cluster.migrate_slots(slot, 1 - cluster.find_shard(slot))


def close_connections(cluster, key):
    with cluster.connect_to_primary(key) as connection:
        connection.execute_command("CLIENT", "KILL", "TYPE", "normal")


def crash_primary(cluster, key):
    shard = cluster.find_shard(compute_slot(key))
    node = cluster.get_primary(shard)["node"]
    cluster.kill_node(node)
    cluster.start_node(node)
    cluster.wait_until_healthy()


def test_block_after_a_half_open_connection_is_aborted(cluster):
    with cluster.connect_to_primary("key") as connection:
        connection.execute_command("WATCH", "key")
        # In repair mode a socket closes without sending anything.
        try:
            connection.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except PermissionError:
            pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN")
    time.sleep(0.5)  # A younger watch counts as being in use.
    with cluster.connect_to_primary("key") as connection:
        connection.execute_command("SET", "key", "newer")
        connection.execute_pipeline([["MULTI"], ["SET", "key", "outdated"], ["EXEC"]])
        assert connection.execute_command("GET", "key") == b"newer"


@pytest.mark.parametrize("reads_reply", [True, False])
def test_close_ends_a_watch_only_if_its_null_reply_was_read(cluster, reads_reply):
    block = [["MULTI"], ["SET", "key", "outdated"], ["EXEC"]]
    with cluster.connect_to_primary("key") as observer:
        with cluster.connect_to_primary("key") as connection:
            client_id = connection.execute_command("CLIENT", "ID")
            connection.execute_command("WATCH", "key")
            observer.execute_command("SET", "key", "newer")
            for command in block[:-1]:
                connection.execute_command(*command)
            connection.send_command("EXEC")
            select.select([connection.socket], [], [], 60)
            if reads_reply:
                assert connection.read_reply() is None
        wait_until(
            lambda: not observer.execute_command("CLIENT", "LIST", "ID", client_id),
            "the node has closed the connection",
        )
        observer.execute_pipeline(block)
        assert observer.execute_command("GET", "key") == (b"outdated" if reads_reply else b"newer")


@pytest.mark.parametrize(
    "name", ["ioredis", "node-redis", "glide", pytest.param("redis-py", marks=pytest.mark.conda)]
)
def test_block_does_not_overwrite_a_newer_write(cluster, name):
    results = {}
    for event, next_step in [
        (fail_over, "get"),
        (fail_over, "write-other"),
        (migrate_key, "get"),
        (close_connections, "write-other"),
        (crash_primary, "write-other"),
    ]:
        key = f"{event.__name__}-{next_step}"
        with cluster.create_client() as client:
            client.execute_command("SET", key, "initial")
        with run_watcher(name, cluster.get_seeds(), key) as run_step:
            assert run_step("watch") == "ok"
            event(cluster, key)
            wait_until(lambda step=next_step: run_step(step) == "ok", "the client is served")
            with cluster.create_client() as client:
                client.execute_command("SET", key, "newer")
                results[key] = (run_step("exec"), client.execute_command("GET", key))
    print(results)

    for key, (result, value) in results.items():
        assert value == b"newer", key
        assert result == "aborted" or "Transaction discarded" in result, key
    assert results["fail_over-get"][0] == "aborted"
