"""Long commands and HTTP requests cause no failover, no write and no work after the client left."""

import random
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Connection, encode_request, wait_until
from harness.credentials import Credentials
from test_limits import MAX_EXCESS_BYTES, check_resident_size, get_client_memory

LONG_KEY = "a" * 60_000
SLOW_PATTERN = "*" + "a" * 30_000 + "b"


def get_epoch(cluster):
    return cluster.get_status()["shards"][0]["epoch"]


def test_watching_a_million_keys_causes_no_failover(start_cluster):
    cluster = start_cluster(shard_count=1, memory="2GiB")
    connection, epoch = cluster.connect_to_primary("a"), get_epoch(cluster)
    connection.execute_command("WATCH", *(f"{{a}}{index}" for index in range(1_000_000)))
    requests = [("SET", "{a}999999", 1), ("MULTI",), ("EXEC",)]
    assert connection.execute_pipeline(requests) == ["OK", "OK", None]
    wait_until(lambda: get_client_memory(connection) == 0, "the memory is released")
    assert get_epoch(cluster) == epoch


def test_keys_yields_and_ends_when_its_client_leaves(start_cluster):
    cluster = start_cluster(shard_count=1)
    observer, client = cluster.connect_to_primary("a"), cluster.connect_to_primary("a")
    epoch = get_epoch(cluster)
    # Matching takes minutes.
    observer.execute_pipeline(("SET", f"{LONG_KEY}{index}", 1) for index in range(100))
    client.send_command("KEYS", SLOW_PATTERN)

    def is_running():
        return b"cmd=keys" in observer.execute_command("CLIENT", "LIST")

    wait_until(is_running, "KEYS runs")
    assert observer.execute_pipeline([("INCR", "count")] * 100)[-1] == 100
    client.close()
    wait_until(lambda: not is_running(), "KEYS is cancelled", 10)
    assert get_epoch(cluster) == epoch


def test_client_that_shuts_down_its_sending_side_gets_its_replies(shared_cluster):
    with shared_cluster.connect_to_primary("half") as connection:
        connection.socket.sendall(encode_request("SET", "half", 1) + b"GET half\r\nWAIT 9 300\r\n")
        connection.socket.shutdown(socket.SHUT_WR)
        assert [connection.read_reply() for _ in range(3)] == ["OK", b"1", 2]


@pytest.mark.quiet_machine
def test_concurrent_keys_share_the_client_memory(start_cluster):
    cluster = start_cluster(shard_count=1)
    observer, *clients = (cluster.connect_to_primary("a") for _ in range(17))
    epoch = get_epoch(cluster)
    for first in range(0, 20_000, 1000):
        names = (f"{index:02000}" for index in range(first, first + 1000))
        observer.execute_pipeline(("SET", name, 1) for name in names)

    def count_keys(client):
        [reply] = client.execute_pipeline([("KEYS", "*")])
        return len(reply) if isinstance(reply, list) else str(reply).partition(" of ")[0]

    with ThreadPoolExecutor(len(clients)) as executor:
        replies = set(executor.map(count_keys, clients))
    assert replies == {20_000, "ERR reply does not fit in the node's client memory limit"}
    check_resident_size(cluster, "a")
    wait_until(lambda: get_client_memory(observer) == 0, "the memory is released")
    assert get_epoch(cluster) == epoch


@pytest.mark.quiet_machine
def test_concurrent_reads_of_a_large_value_share_the_client_memory(start_cluster):
    cluster = start_cluster(shard_count=1)
    writer, *clients = (cluster.connect_to_primary("a") for _ in range(17))
    value = random.Random(1).randbytes(40 * 2**20)
    writer.execute_command("SET", "a", value)
    cluster.run_admin_command("verify")

    def read_value(client):
        [reply] = client.execute_pipeline([("GET", "a")])
        return reply == value or str(reply).partition(" of ")[0]

    with ThreadPoolExecutor(len(clients)) as executor:
        replies = set(executor.map(read_value, clients))
    assert replies - {"ERR reply does not fit in the node's client memory limit"} == {True}
    check_resident_size(cluster, "a", MAX_EXCESS_BYTES + len(value))


@pytest.mark.parametrize("uses_tls", [False, True])
def test_http_is_dropped_and_logged_once(start_cluster, tmp_path, monkeypatch, uses_tls):
    settings = {}
    if uses_tls:
        settings = Credentials(tmp_path).get_tls_settings()
        monkeypatch.setenv("PINKV_TLS_CA_FILE", str(tmp_path / "ca.crt"))
    cluster = start_cluster(shard_count=1, **settings)
    primary = cluster.get_primary(0)
    for address in (primary["address"], cluster.get_seeds()[0]):
        for head in (b"POST / HTTP/1.1\r\nHost: localhost", b"PUT /a HTTP/1.0"):
            with Connection(address) as connection:
                connection.socket.sendall(head[:7])
                time.sleep(0.01)
                connection.socket.sendall(head[7:] + b"\r\n\r\nPING\r\nSET a changed\r\n")
                with pytest.raises((ConnectionError, ssl.SSLError)):
                    connection.read_reply()
    assert cluster.create_client().execute_command("GET", "a") is None
    port = primary["address"].rpartition(":")[2]
    assert cluster.read_log(primary["node"]).count(f"to port {port}, which sent HTTP") == 1
