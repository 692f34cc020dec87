"""A primary stays within its `memory` under hundreds of writers and thousands of connections."""

import resource
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from harness import Connection, encode_request
from test_limits import MIB, check_resident_size, get_client_memory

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


def test_concurrent_member_writes(small_cluster):
    pairs = (part for index in range(MEMBER_COUNT) for part in (index, f"######-{index:06}"))
    template = encode_request("ZADD", "######", *pairs)
    address = small_cluster.get_primary(0)["address"]

    def write_members(index):
        with Connection(address, 120) as connection:
            connection.socket.sendall(template.replace(b"######", b"%06d" % index))
            return connection.read_reply()

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        assert set(executor.map(write_members, range(WRITER_COUNT))) == {MEMBER_COUNT}
    check_resident_size(small_cluster, "a", excess_bytes=0)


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
