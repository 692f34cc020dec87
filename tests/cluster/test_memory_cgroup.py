"""A primary in a cgroup stays within its `memory` under thousands of clients. Bug 173."""

import os
import resource
import secrets
import socket
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Connection, ReplyError, encode_request, wait_until
from harness.process import read_peak_resident_bytes

CGROUP_ROOT = Path("/sys/fs/cgroup/memory")
MEMORY_BYTES = 256 << 20
# A node's default `memory` is this fraction of its cgroup's limit.
CGROUP_LIMIT_BYTES = round(MEMORY_BYTES / 0.85)

pytestmark = [
    pytest.mark.quiet_machine,
    pytest.mark.skipif(not os.access(CGROUP_ROOT, os.W_OK), reason="needs root and cgroup v1"),
]


@pytest.fixture
def cgroup():
    [line] = (row for row in Path("/proc/self/cgroup").read_text().split() if ":memory:" in row)
    parent = CGROUP_ROOT / line.split(":")[2].lstrip("/")
    directory = Path(tempfile.mkdtemp(prefix="pinkv-", dir=parent))
    (directory / "memory.limit_in_bytes").write_text(str(CGROUP_LIMIT_BYTES))
    yield directory
    directory.rmdir()


@pytest.fixture
def cluster(cgroup, start_cluster, build):
    """Its primary n1 runs in `cgroup`."""
    if build.directory.name != "release":
        pytest.skip("a sanitizer multiplies the resident size")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster = start_cluster(shard_count=1, memory=MEMORY_BYTES, max_clients=100_000)
    cluster.kill_node("n1")
    (cgroup / "cgroup.procs").write_text(str(os.getpid()))
    try:
        cluster.start_node("n1")
    finally:
        (cgroup.parent / "cgroup.procs").write_text(str(os.getpid()))
    cluster.wait_until_healthy()
    if cluster.get_primary(0)["node"] != "n1":
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", "n1")
    wait_until(lambda: cluster.get_primary(0)["node"] == "n1", "n1 is the primary")
    return cluster


def check_memory(cluster, cgroup):
    assert "oom_kill 0" in (cgroup / "memory.oom_control").read_text()
    assert read_peak_resident_bytes(cluster.get_pid("n1")) < MEMORY_BYTES


def connect_slow_clients(resources, cluster, count):
    """With these options, the kernels of both ends buffer less than 100 KB."""
    host, port = cluster.get_primary(0)["address"].split(":")
    clients = [resources.enter_context(socket.socket()) for _ in range(count)]
    for client in clients:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        client.connect((host, int(port)))
    return clients


def send_requests(client, requests):
    with suppress(ConnectionError):
        client.sendall(requests)


def is_readable(connection, key):
    with suppress(ReplyError):
        return connection.execute_command("GET", key) is not None
    return False


@pytest.mark.parametrize("client_count", [5000, 14_000])
def test_unread_replies(cluster, cgroup, client_count):
    observer = cluster.connect_to_primary("cart")
    observer.execute_command("SET", "cart", bytes(60_000))
    with ExitStack() as resources:
        for client in connect_slow_clients(resources, cluster, client_count):
            send_requests(client, encode_request("GET", "cart") * 200)
        time.sleep(3)
        wait_until(lambda: is_readable(observer, "cart"), "a client that reads is served")
        assert cluster.get_status()["shards"]
    check_memory(cluster, cgroup)


def test_replies_that_wait_for_paused_replicas(cluster, cgroup):
    observer = cluster.connect_to_primary("cart")
    observer.execute_command("SET", "cart", bytes(400))
    with ExitStack() as resources:
        clients = connect_slow_clients(resources, cluster, 5000)
        for node in ("n2", "n3"):
            cluster.pause_node(node)
            resources.callback(cluster.resume_node, node)
        for client in clients:
            send_requests(client, encode_request("GET", "cart") * 200)
        time.sleep(1)
    check_memory(cluster, cgroup)


@pytest.mark.parametrize("value_bytes", [8000, 60_000])
def test_concurrent_cold_reads(cluster, cgroup, value_bytes):
    key_count = 2 * MEMORY_BYTES // value_bytes
    with Connection(cluster.get_primary(0)["address"], 120) as connection:
        for first in range(0, key_count, 100):
            keys = range(first, first + 100)
            commands = (("SET", key, secrets.token_bytes(value_bytes)) for key in keys)
            assert set(connection.execute_pipeline(commands)) == {"OK"}
    with ExitStack() as resources:
        clients = connect_slow_clients(resources, cluster, 5000)
        requests = [encode_request("GET", key % key_count) for key in range(32 * len(clients))]
        for index, client in enumerate(clients):
            send_requests(client, b"".join(requests[32 * index : 32 * index + 32]))
        time.sleep(3)
    check_memory(cluster, cgroup)
