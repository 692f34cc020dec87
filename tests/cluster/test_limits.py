"""Size limits, the node's client memory, and exhausted disks and index memory."""

import itertools
import os
import random
import re
import selectors
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Connection, ReplyError, compute_slot, encode_request, wait_until
from harness.process import read_peak_resident_bytes

MIB = 2**20
CLIENT_MEMORY_BYTES = 144 * MIB
# By how much clients can take a node above its `memory`, until bug 173 is fixed.
MAX_EXCESS_BYTES = 64 * MIB


def get_client_memory(connection):
    text = connection.execute_command("INFO", "memory")
    return int(re.search(rb"mem_clients_normal:(\d+)", text)[1])


def check_resident_size(cluster, key, excess_bytes=MAX_EXCESS_BYTES):
    if cluster.build.directory.name != "release":
        return  # A sanitizer multiplies the resident size.
    node = cluster.get_primary(cluster.find_shard(compute_slot(key)))["node"]
    assert read_peak_resident_bytes(cluster.get_pid(node)) < 256 * MIB + excess_bytes


def test_largest_key_and_value_survive_restart_sync_and_migration(cluster):
    key = "{a}".ljust(64 * 1024, "k")
    value = random.Random(1).randbytes(64 * MIB)
    slot = compute_slot(key)

    def check_every_copy():
        cluster.wait_until_healthy()
        is_equal = cluster.create_client().execute_command("GET", key) == value
        assert is_equal
        cluster.run_admin_command("verify")

    client = cluster.create_client()
    client.execute_command("SET", key, value)
    with pytest.raises(ReplyError, match="exceeds"):
        client.execute_command("APPEND", key, "x")
    with pytest.raises(ReplyError, match="key of 65537 bytes exceeds"):
        client.execute_command("GET", key + "k")
    for name in cluster.node_names:
        cluster.kill_node(name)
    cluster.start_cluster()
    check_every_copy()
    cluster.wipe_node("n1")
    cluster.start_node("n1")
    check_every_copy()
    cluster.migrate_slots(slot, 1 - cluster.find_shard(slot))
    check_every_copy()


@pytest.mark.parametrize("header", [b"*1048577\r\n", b"*2\r\n$4\r\nECHO\r\n$67108865\r\n"])
def test_oversized_request_is_refused_at_its_header(shared_cluster, header):
    with Connection(shared_cluster.get_seeds()[0]) as connection:
        connection.socket.sendall(header)
        assert "Protocol error" in str(connection.read_reply())
        with pytest.raises(ConnectionError):
            connection.read_reply()


@pytest.mark.quiet_machine
def test_incomplete_requests_share_the_client_memory(cluster):
    other, *senders = (cluster.connect_to_primary("a") for _ in range(13))
    for sender in senders:
        sender.socket.sendall(encode_request("EXISTS", "a", bytes(60 * MIB))[:-10])
    for sender in senders[2:]:
        assert "request does not fit in the node's client memory" in str(sender.read_reply())
    assert other.execute_command("SET", "a", 1) == "OK"
    replies = other.execute_pipeline([("MULTI",), *[("SET", "a", bytes(30_000))] * 1000, ("EXEC",)])
    assert any("transaction does not fit" in str(reply) for reply in replies)
    assert replies[-1].code == "EXECABORT"
    check_resident_size(cluster, "a", excess_bytes=0)
    for sender in senders:
        sender.close()
    wait_until(lambda: get_client_memory(other) == 0, "the memory is released")


@pytest.mark.parametrize("is_queued", [True, False])
def test_small_queued_and_incomplete_requests_are_limited(cluster, is_queued):
    other, *senders = (cluster.connect_to_primary("a") for _ in range(3))
    for sender in senders:
        sender.execute_pipeline([("MULTI",), *[("SET", "a", bytes(MIB))] * 70])
    request = encode_request("SET", "a", bytes(60_000))
    clients = [cluster.connect_to_primary("a") for _ in range(400)]
    for client in clients:
        if is_queued:
            client.execute_command("MULTI")
        client.socket.sendall(request if is_queued else request[:-10])
    # Small requests may add an eighth to the limit, which the two large blocks have nearly reached.
    wait_until(lambda: get_client_memory(other) > 155 * MIB, "the small requests are charged")
    assert other.execute_command("SET", "a", 1) == "OK"
    with selectors.DefaultSelector() as selector:
        for client in clients:
            selector.register(client.socket, selectors.EVENT_READ, client)

        def has_refusal():
            replies = [str(key.data.read_reply()) for key, _ in selector.select(0)]
            return any("does not fit in the node's client memory" in reply for reply in replies)

        wait_until(has_refusal, "a small request is refused")
    for client in [*senders, *clients]:
        client.close()
    wait_until(lambda: get_client_memory(other) == 0, "the memory is released")


@pytest.mark.quiet_machine
def test_caches_make_room_for_client_buffers(start_cluster):
    cluster = start_cluster(shard_count=1, segment_size="8MiB")
    other, *senders = (cluster.connect_to_primary("a") for _ in range(15))
    value = random.Random(1).randbytes(4000)
    for first in range(0, 50_000, 500):
        keys = [f"{{a}}{index}" for index in range(first, first + 500)]
        other.execute_pipeline(("SET", key, value) for key in keys)
        other.execute_pipeline(("GET", key) for key in keys)
    for sender in senders:
        sender.socket.sendall(encode_request("EXISTS", "a", bytes(10 * MIB))[:-10])
        time.sleep(0.2)
    wait_until(lambda: get_client_memory(other) > 130 * MIB, "the requests are charged")
    check_resident_size(cluster, "a", excess_bytes=0)


@pytest.mark.quiet_machine
def test_slow_readers_delay_only_themselves(cluster):
    other, *readers = (cluster.connect_to_primary("a") for _ in range(21))
    value = random.Random(1).randbytes(MIB // 2)
    other.execute_command("MSET", "a", value, "{a}large", bytes(16 * MIB))
    for reader in readers:
        reader.socket.sendall(encode_request("GET", "a") * 200)
    wait_until(lambda: get_client_memory(other) >= CLIENT_MEMORY_BYTES / 3, "output accumulates")
    for count in range(1, 20):
        assert other.execute_command("INCR", "{a}count") == count
        assert len(other.execute_command("GET", "{a}large")) == 16 * MIB
    assert other.execute_command("SET", "a", value) == "OK"
    for reader in readers:
        assert all(reader.read_reply() == value for _ in range(200))
    check_resident_size(cluster, "a")
    wait_until(lambda: get_client_memory(other) == 0, "the memory is released")


@pytest.mark.quiet_machine
def test_verify_fits_the_burst_reserve(start_cluster, build):
    if build.directory.name != "release":
        pytest.skip("a sanitizer multiplies the resident size")
    cluster = start_cluster(shard_count=1, memory="64MiB", segment_size="64MiB")
    connection = cluster.connect_to_primary("a")
    for first in range(0, 600_000, 2000):
        connection.execute_pipeline(("SET", index, 1) for index in range(first, first + 2000))
    # The first one also takes a checkpoint.
    cluster.run_admin_command("verify")
    pid = cluster.get_pid("n1")
    Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets the peak.
    initial_bytes = read_peak_resident_bytes(pid)
    cluster.run_admin_command("verify")
    assert read_peak_resident_bytes(pid) < initial_bytes + 24 * MIB


def write_until_refused(connection, value):
    """Writes the keys "{a}0", "{a}1" and so on, and returns the first error."""
    for first in itertools.islice(itertools.count(step=2000), 5000):
        requests = (("SET", f"{{a}}{index}", value) for index in range(first, first + 2000))
        for reply in connection.execute_pipeline(requests):
            if reply != "OK":
                return str(reply)
    return None


def check_reads_deletes_and_migration(cluster, connection, value):
    assert connection.execute_pipeline([("GET", "{a}0"), ("DEL", "{a}0")]) == [value, 1]
    slot = compute_slot("a")
    source = cluster.find_shard(slot)
    cluster.migrate_slots(slot, 1 - source)
    assert cluster.create_client().execute_command("MGET", "{a}0", "{a}1") == [None, value]
    key = next(key for key in "bcdefgh" if cluster.find_shard(compute_slot(key)) == source)
    wait_until(
        lambda: connection.execute_pipeline([("SET", key, value)]) == ["OK"], "writes resume", 60
    )


def test_full_index_memory_refuses_only_growth(start_cluster):
    cluster = start_cluster(node_count=6, memory="64MiB")
    connection = cluster.connect_to_primary("a")
    assert "memory limit" in write_until_refused(connection, b"v")
    # Such a deadline does not fit in the key's index entry.
    with pytest.raises(ReplyError, match="memory limit"):
        connection.execute_command("EXPIRE", "{a}1", 9_999_999_999)
    assert connection.execute_command("EXPIRE", "{a}1", 99_999_999) == 1
    check_reads_deletes_and_migration(cluster, connection, b"v")


def test_full_disk_refuses_only_growth(start_cluster, tmp_path):
    mount = ["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", tmp_path]
    if subprocess.run(mount).returncode != 0:
        pytest.skip("mounting a small file system needs privileges")
    with ExitStack() as cleanup:
        cleanup.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
        try:
            os.close(os.open(tmp_path / "probe", os.O_CREAT | os.O_RDWR | os.O_DIRECT))
        except OSError:
            pytest.skip("direct I/O on tmpfs needs Linux 6.6")
        cluster = start_cluster(node_count=6)
        copies = cluster.get_copies(cluster.find_shard(compute_slot("a")))
        cluster.stop_cluster()
        for copy in copies:
            directory = cluster.directory / copy["node"]
            directory.symlink_to(shutil.move(directory, tmp_path))
        cluster.start_cluster()
        connection = cluster.connect_to_primary("a")
        value = random.Random(1).randbytes(1000)
        assert "disk is nearly full" in write_until_refused(connection, value)
        # The first refusals end when a checkpoint releases the log.
        for first in range(0, 100_000, 2000):
            requests = (("SET", f"{{a}}x{index}", value) for index in range(first, first + 2000))
            replies = connection.execute_pipeline(requests)
        assert "disk is nearly full" in str(replies[-1])
        check_reads_deletes_and_migration(cluster, connection, value)
