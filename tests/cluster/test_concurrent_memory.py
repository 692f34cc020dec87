"""A primary stays within its `memory` under hundreds of writers and thousands of connections."""

import resource
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from harness import Connection, encode_request
from test_limits import MIB, check_resident_size, get_client_memory, read_peak_resident_bytes

pytestmark = pytest.mark.quiet_machine

WRITER_COUNT = 200
MEMBER_COUNT = 10_000
VALUE = bytes(60_000)


@pytest.fixture
def small_cluster(start_cluster, build):
    if build.directory.name != "release":
        pytest.skip("a sanitizer multiplies the resident size")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    return start_cluster(shard_count=1)


def check_peak_memory(cluster, node, memory_mib=256):
    """Takes a fixed `node`, because an overloaded primary may lose its role."""
    assert read_peak_resident_bytes(cluster.get_pid(node)) < memory_mib * MIB


def test_concurrent_member_writes(small_cluster):
    pairs = (part for index in range(MEMBER_COUNT) for part in (index, f"######-{index:06}"))
    template = encode_request("ZADD", "######", *pairs)
    primary = small_cluster.get_primary(0)

    def write_members(index):
        with Connection(primary["address"], 120) as connection:
            connection.socket.sendall(template.replace(b"######", b"%06d" % index))
            return connection.read_reply()

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        replies = set(executor.map(write_members, range(WRITER_COUNT)))
    check_peak_memory(small_cluster, primary["node"])
    assert replies == {MEMBER_COUNT}


def test_concurrent_range_removals(small_cluster):
    pairs = (part for index in range(MEMBER_COUNT) for part in (index, f"member-{index:06}"))
    template = encode_request("ZADD", "######", *pairs)
    primary = small_cluster.get_primary(0)
    with ExitStack() as stack:
        connections = {
            b"%06d" % index: stack.enter_context(Connection(primary["address"], 120))
            for index in range(WRITER_COUNT)
        }
        for key, connection in connections.items():
            connection.socket.sendall(template.replace(b"######", key))
            assert connection.read_reply() == MEMBER_COUNT
        for key, connection in connections.items():
            connection.send_command("ZREMRANGEBYRANK", key, 1, -1)
        replies = {connection.read_reply() for connection in connections.values()}
        check_peak_memory(small_cluster, primary["node"])
        assert replies == {MEMBER_COUNT - 1}
        for key, connection in connections.items():
            assert connection.execute_command("ZRANGE", key, 0, -1) == [b"member-000000"]


def test_restore_of_small_keys(start_cluster, build, tmp_path):
    if build.directory.name != "release":
        pytest.skip("a sanitizer multiplies the resident size")
    source = start_cluster(shard_count=1, memory="1GiB", segment_size="64MiB")
    connection = source.connect_to_primary("a")
    for first in range(0, 600_000, 2000):
        connection.execute_pipeline(("SET", index, 1) for index in range(first, first + 2000))
    source.run_admin_command("backup", "--output-dir", tmp_path)
    target = start_cluster(shard_count=1, memory="64MiB", segment_size="64MiB")
    target.run_admin_command("restore", "--input-dir", tmp_path)
    for node in ("n1", "n2", "n3"):
        check_peak_memory(target, node, memory_mib=64)


def test_thousands_of_queued_requests(small_cluster):
    address = small_cluster.get_primary(0)["address"]
    with ExitStack() as stack:
        observer, *clients = (stack.enter_context(Connection(address)) for _ in range(8001))
        for client in clients:
            with suppress(ConnectionError):
                client.socket.sendall(encode_request("MULTI") + encode_request("SET", "a", VALUE))
        for client in clients:
            with suppress(ConnectionError):
                assert client.read_reply() == "OK"
                reply = client.read_reply()
                assert reply == "QUEUED" or "does not fit" in str(reply)
        assert get_client_memory(observer) > 64 * MIB
    check_resident_size(small_cluster, "a", excess_bytes=0)
