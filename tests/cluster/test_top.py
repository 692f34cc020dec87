"""`pinkv top` on a running cluster, and on 180 mock nodes."""

import fcntl
import itertools
import json
import os
import pty
import re
import selectors
import signal
import socket
import struct
import subprocess
import termios
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest

from harness import Connection, ReplyError, compute_slot, wait_until
from harness.credentials import Credentials

HOT_KEY = b'cart:\x1b[2J\r\n"\xff\x00:' + b"x" * 200
ESCAPED_HOT_KEY_PREFIX = r"cart:\x1b[2J\r\n\"\xff\x00:xxx"


@contextmanager
def write_hot_key(cluster):
    """Meanwhile half of the requests write HOT_KEY, and the others read distinct keys."""
    is_finished = threading.Event()
    client = cluster.create_client()

    def send_requests():
        for index in itertools.count():
            if is_finished.is_set():
                return
            client.execute_command("INCR", HOT_KEY)
            client.execute_command("GET", f"other{index}")

    with ThreadPoolExecutor() as executor:
        load = executor.submit(send_requests)
        try:
            yield
        finally:
            is_finished.set()
        load.result()


def wait_for_frame(cluster, is_expected, description):
    def fetch_expected_frame():
        frame = json.loads(cluster.run_admin_command("top", "--json", "--interval=500ms").stdout)
        return frame if is_expected(frame) else None

    return wait_until(fetch_expected_frame, description)


def test_top_finds_the_hot_key_and_escapes_it(cluster):
    slot = compute_slot(HOT_KEY)
    shard_id = cluster.find_shard(slot)

    def is_complete(frame):
        shards = frame["shards"]
        has_latencies = all(shard["p99_ms"] for shard in shards)
        return frame["hot_keys"] and has_latencies and shards[shard_id]["cache_hit_ratio"]

    with write_hot_key(cluster):
        frame = wait_for_frame(cluster, is_complete, "a hot key")
        text = wait_until(
            lambda: re.search("HOT KEY\n.*", cluster.run_admin_command("top", "--once").stdout),
            "a hot key in the text",
        ).string
    [key] = frame["hot_keys"]
    assert key["key"].startswith(ESCAPED_HOT_KEY_PREFIX)
    assert key["key"].endswith("x...")
    assert (key["slot"], key["shard"]) == (slot, shard_id)
    assert key["writes_per_second"] == key["requests_per_second"] > 0
    assert frame["hot_slots"][0]["slot"] == slot
    shard = frame["shards"][shard_id]
    assert shard["writes_per_second"] > 0 == frame["shards"][1 - shard_id]["writes_per_second"]
    assert shard["p99_ms"] >= shard["p50_ms"] > 0
    [node] = (node for node in frame["nodes"] if node["name"] == shard["primary"])
    assert node["writes_per_second"] == shard["writes_per_second"]
    assert f'"{ESCAPED_HOT_KEY_PREFIX}' in text
    assert re.fullmatch("[ -~\n]*", text)


def test_top_shows_disk_reads_a_move_and_a_dead_node(start_cluster):
    cluster = start_cluster(max_transfer_rate="1MB", memory="64MiB")
    connection = cluster.connect_to_primary("foo")
    for index in range(100):
        connection.execute_command("SET", f"{{foo}}{index}", os.urandom(1_000_000))
    shard_id = cluster.find_shard(compute_slot("foo"))
    cluster.run_admin_command("migrate", "--slots", compute_slot("foo"), "--to-shard", 1 - shard_id)
    frame = wait_for_frame(cluster, lambda frame: frame["moves"], "the migration")
    assert frame["shards"][1 - shard_id]["moves"] == 1
    assert "migration  slots 12182 to shard 0" in cluster.run_admin_command("top").stdout

    client = cluster.create_client()
    with ThreadPoolExecutor() as executor:
        frame_future = executor.submit(
            wait_for_frame,
            cluster,
            lambda frame: (
                (frame["shards"][shard_id]["disk_reads_per_second"] or 0) > 0
                and frame["shards"][shard_id]["cache_hit_ratio"] is not None
            ),
            "disk reads",
        )
        for index in itertools.takewhile(lambda _: not frame_future.done(), itertools.count()):
            client.execute_command("STRLEN", f"{{foo}}{index % 100}")
        assert frame_future.result()["shards"][shard_id]["cache_hit_ratio"] < 1

    cluster.kill_node("n1")
    frame = wait_for_frame(cluster, lambda frame: frame["nodes"][1]["up"], "an answer of n2")
    assert not frame["nodes"][0]["up"]
    assert frame["nodes"][0]["requests_per_second"] is None


def test_top_needs_the_administrator(start_cluster, tmp_path, monkeypatch):
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", credentials.secrets["admin-password"])
    monkeypatch.setenv("PINKV_TLS_CA_FILE", str(credentials.ca_file))
    cluster = start_cluster(**credentials.get_secret_settings(), **credentials.get_tls_settings())
    wait_for_frame(cluster, lambda frame: all(node["up"] for node in frame["nodes"]), "all nodes")
    monkeypatch.delenv("PINKV_ADMIN_PASSWORD")
    result = cluster.run_admin_command("top", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "NOAUTH" in result.stderr
    with Connection(cluster.get_seeds()[0]) as connection:
        connection.execute_command("AUTH", credentials.secrets["password"])
        with pytest.raises(ReplyError, match="NOPERM"):
            connection.execute_command("PINKV", "ACTIVITY")


@pytest.mark.parametrize("flags", ["--interval=0s", "--interval=2", "--count=0", "--sort=name"])
def test_top_refuses_invalid_flags(shared_cluster, flags):
    result = shared_cluster.run_admin_command("top", flags, check=False)
    assert result.returncode == 2
    assert flags.partition("=")[0] in result.stderr


class MockFleet:
    """180 nodes with 240 shards. Shard 120 is slow."""

    NODE_COUNT = 180
    SHARD_COUNT = 240
    SLOW_SHARD = 120

    def __init__(self, listeners):
        self.addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        self._poll_counts = [0] * self.NODE_COUNT

    def answer_command(self, node_index, name):
        if name == "topology":
            seeds = [{"host": "127.0.0.1", "port": int(self.addresses[-1].split(":")[1])}]
            reply = {"revision": 1, "seeds": seeds, "shards": []}
        elif name == "overview":
            nodes = [{"name": f"n{i}", "address": text} for i, text in enumerate(self.addresses)]
            shards = [{"id": shard} for shard in range(self.SHARD_COUNT)]
            reply = {"nodes": nodes, "shards": shards, "operations": []}
        else:
            reply = self._describe_node(node_index)
        text = json.dumps(reply).encode()
        return b"$%d\r\n%s\r\n" % (len(text), text)

    def _describe_node(self, node_index):
        """Each poll advances the node's clock by one second."""
        self._poll_counts[node_index] += 1
        seconds = self._poll_counts[node_index]
        node = {"name": f"n{node_index}", "started_at": 1, "copies": []}
        for shard in range(node_index, self.SHARD_COUNT, self.NODE_COUNT):
            copy = {"shard": shard, "is_primary": True, "request_count": 1000 * seconds}
            counts = [0] * 80
            counts[40 if shard == self.SLOW_SHARD else 15] = 1000 * seconds
            copy["latencies"] = {"counts": counts}
            node["copies"].append(copy)
        node |= {"monotonic_time_us": seconds * 10**6, "cpu_time_per_core_us": seconds * 10**5}
        return node


@pytest.fixture
def mock_fleet():
    is_finished = threading.Event()

    def serve_connections():
        while not is_finished.is_set():
            for key, _ in selector.select(0.1):
                connection, _ = key.fileobj.accept()
                with connection, connection.makefile("rb") as reader, suppress(ConnectionError):
                    name = [reader.readline() for _ in range(5)][-1].strip().decode()
                    connection.sendall(fleet.answer_command(key.data, name))

    with ExitStack() as resources:
        selector = resources.enter_context(selectors.DefaultSelector())
        listeners = [
            resources.enter_context(socket.create_server(("127.0.0.1", 0)))
            for _ in range(MockFleet.NODE_COUNT)
        ]
        for index, listener in enumerate(listeners):
            selector.register(listener, selectors.EVENT_READ, index)
        fleet = MockFleet(listeners)
        server = resources.enter_context(ThreadPoolExecutor()).submit(serve_connections)
        yield fleet
        is_finished.set()
        server.result()


def test_top_covers_a_fleet(build, mock_fleet):
    def fetch_complete_frame():
        flags = ("--seed", mock_fleet.addresses[0], "--interval=100ms", "--json")
        frame = json.loads(build.run_pinkv("top", *flags).stdout)
        return frame if all(shard["requests_per_second"] for shard in frame["shards"]) else None

    frame = wait_until(fetch_complete_frame, "a rate for every shard")
    assert (len(frame["nodes"]), len(frame["shards"])) == (180, 240)
    shard = frame["shards"][100]
    assert shard["primary"] == "n100"
    assert shard["requests_per_second"] == 1000
    assert 0.875 < shard["p99_ms"] <= 1
    nodes = {node["name"]: node for node in frame["nodes"]}
    assert nodes["n100"]["cpu_utilization"] == 0.1


def test_top_fits_a_fleet_on_a_terminal_until_it_is_interrupted(build, mock_fleet):
    line_count = 30
    controller, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("4H", line_count, 100, 0, 0))
    flags = ("--seed", mock_fleet.addresses[-1], "--interval=100ms", "--sort=p99")
    with (
        os.fdopen(controller, "rb", buffering=0) as screen,
        subprocess.Popen([build.pinkv, "top", *flags], stdout=terminal) as top,
    ):
        os.close(terminal)
        output = bytearray()

        def read_frames():
            output.extend(screen.read(65536))
            frames = output.decode().split("\x1b[H")[1:-1]
            return frames if any(re.search("MOVES.*\n120 +n120 ", text) for text in frames) else []

        try:
            frames = wait_until(read_frames, "the slow shard is listed first")
        finally:
            top.send_signal(signal.SIGTERM)
    assert any("Slowest: shard 120 on n120" in frame for frame in frames)
    assert all(frame.count("\n") < line_count for frame in frames)
