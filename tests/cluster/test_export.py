"""`pinkv export` into Valkey, compared key by key with the cluster."""

import itertools
import random
import re
import select
import signal
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest

from command_generator import ALL_KEYS, SKETCH_KEYS, STREAM_TEMPLATES, CommandGenerator
from harness import ReplyError, compute_slot, wait_until
from harness.credentials import Credentials
from harness.process import run_process
from harness.valkey import run_valkey_cluster, run_valkey_server, wait_for_valkey_cluster
from key_states import assert_equal_keys, read_keys, read_pinkv_keys, read_valkey_keys

pytestmark = pytest.mark.conda

FAR_DEADLINE = 10**13
STATE_KEY, FINISH_KEY = "{pinkv-export}:state", "{pinkv-export}:finish"


class Export:
    """Starts the archive of `cluster`, from which it exports to `servers`."""

    def __init__(self, cluster, directory, servers, scheme="redis://", *flags):
        self.cluster, self.directory, self.servers = cluster, directory, servers
        self.location = ("--url", f"file://{directory}/archive")
        addresses = ",".join(server.address for server in servers)
        self.target = ("--to", scheme + addresses, *flags)
        self.arguments = ("export", *self.location, *self.target, "--scratch-dir", directory)
        self.log_path = directory / "export.log"
        cluster.run_admin_command("archive", "start", "--wait", *self.location)

    def run_export(self, *flags, check=True):
        return self.cluster.build.run_pinkv(*self.arguments, *flags, check=check)

    @contextmanager
    def follow(self, *flags, log_path=None):
        log_path = log_path or self.log_path
        log_path.write_text("")
        command = (self.cluster.build.pinkv, *self.arguments, "--follow", *flags)
        with run_process(command, log_path) as process:
            try:
                self.wait_for_output("loaded 16384 slots", process, log_path)
                yield process
            finally:
                print(log_path.read_text())

    def wait_for_output(self, pattern, process, log_path=None):
        def find_output():
            assert process.poll() is None
            return re.search(pattern, (log_path or self.log_path).read_text())

        return wait_until(find_output, f"the export prints {pattern!r}")

    def start_finish(self, valkey):
        """Returns the process once the target has its request."""
        flags = ("--finish", "--timeout", "120")
        process = subprocess.Popen([self.cluster.build.pinkv, "export", *self.target, *flags])
        wait_until(lambda: valkey.execute_command("EXISTS", FINISH_KEY), "the request exists")
        return process

    def request_finish(self, timeout=120, check=True):
        flags = ("--finish", "--timeout", timeout)
        return self.cluster.build.run_pinkv("export", *self.target, *flags, check=check)

    def finish_and_compare(self, process):
        self.request_finish()
        assert process.wait(60) == 0
        self.compare_keys()

    def count_reloaded_keys(self):
        """A reload would hide a wrong change. It must not have loaded a slot again."""
        output = self.log_path.read_text().partition("loaded 16384 slots")[2]
        assert "loaded" not in re.sub(r"keys loaded again", "", output)
        return int(re.search(r"finished; .* (\d+) keys loaded again", output)[1])

    def compare_keys(self):
        assert_equal_keys(read_valkey_keys(self.servers), read_pinkv_keys(self.cluster))
        assert not list(self.directory.glob("pinkv-export-*"))


@pytest.fixture
def valkey(tmp_path):
    with run_valkey_server(tmp_path / "valkey") as server:
        yield server


def send_random_requests(cluster, tag, generator, request_count):
    """Some are in transactions. Another tag for each round keeps the errors of earlier ones."""

    def generate_request():
        request = generator.generate_request()
        while (request[0].startswith("b") and "bit" not in request[0]) or "block" in request:
            request = generator.generate_request()
        return [word.replace("{diff}", tag).encode("latin-1") for word in request]

    with cluster.connect_to_primary(tag) as connection:
        for index in range(request_count // 10):
            requests = [generate_request() for _ in range(10)]
            connection.execute_pipeline([["MULTI"], *requests, ["EXEC"]] if index % 2 else requests)


def send_rounds(cluster, seeds):
    for seed in seeds:
        templates = STREAM_TEMPLATES if seed % 4 == 3 else None
        generator = CommandGenerator(seed, [8, 300, 1500, 100][seed % 4], templates)
        send_random_requests(cluster, f"{{round{seed}}}", generator, 1500)


def test_random_commands_arrive_from_the_snapshot_and_from_the_log(cluster, tmp_path, valkey):
    send_rounds(cluster, range(8))
    export = Export(cluster, tmp_path, [valkey])
    with export.follow() as process:
        send_rounds(cluster, range(4, 40))
        export.finish_and_compare(process)
    # Those are copies of streams with pending entries that are deleted.
    assert export.count_reloaded_keys() < 20
    statistics = valkey.execute_command("INFO", "commandstats")
    assert re.findall(rb"cmdstat_(.*):.*failed_calls=[1-9]", statistics) == [b"cluster|slots"]
    assert len(ALL_KEYS + SKETCH_KEYS) * 10 < valkey.execute_command("DBSIZE")
    assert "add --replace" in export.run_export(check=False).stderr
    valkey.execute_command("SET", "foreign", 1)
    assert "has every write before" in export.run_export("--replace").stdout
    export.compare_keys()


def write_large_keys(connection, tag):
    """Each command in the second half logs its collection ahead of its commit."""
    numbers = range(20_000)
    commands = [
        ("ZADD", f"{tag}zset", *(word for number in numbers for word in (number / 3, number))),
        ("SADD", f"{tag}set", *numbers),
        ("HSET", f"{tag}hash", *(word for number in numbers for word in (number, b"\xff" * 9))),
        ("HPEXPIREAT", f"{tag}hash", FAR_DEADLINE, "FIELDS", 2, 5, 7),
        ("HINCRBY", f"{tag}hash", "count", 1),
        ("HPEXPIREAT", f"{tag}hash", FAR_DEADLINE + 1, "FIELDS", 1, "count"),
        ("HINCRBY", f"{tag}hash", "count", 1),
        ("RPUSH", f"{tag}list", *numbers),
        *(("LINSERT", f"{tag}list", "BEFORE", 70, f"inserted{index}") for index in range(150)),
        ("RPUSH", f"{tag}small", "a", "b", "c"),
        ("LSET", f"{tag}small", 1, "x" * 5000),
        ("SET", f"{tag}string", b"\0\xfe" * 50_000, "PXAT", FAR_DEADLINE),
        ("APPEND", f"{tag}string", "tail"),
        ("SETRANGE", f"{tag}sparse", 100_000, "in a new key"),
        ("SETRANGE", f"{tag}string", 200_000, "after a hole"),
        *(("XADD", f"{tag}stream", f"{index + 1}-1", "field", "v" * 50) for index in range(3000)),
        ("XGROUP", "CREATE", f"{tag}stream", "group", 0),
        ("XREADGROUP", "GROUP", "group", "consumer", "COUNT", 2000, "STREAMS", f"{tag}stream", ">"),
        ("XTRIM", f"{tag}stream", "MINID", 100),
        ("XDEL", f"{tag}stream", "500-1", "3000-1"),
        ("PEXPIREAT", f"{tag}zset", FAR_DEADLINE),
        *(
            ("COPY", tag + kind, f"{tag}{kind}-copy")
            for kind in ("zset", "set", "hash", "list", "string", "stream")
        ),
        ("ZUNIONSTORE", f"{tag}union", 2, f"{tag}zset", f"{tag}set"),
        ("MULTI",),
        ("COPY", f"{tag}list", f"{tag}temporary"),
        ("LPOP", f"{tag}temporary", 100),
        ("RENAME", f"{tag}zset", f"{tag}list"),
        ("ZREMRANGEBYRANK", f"{tag}list", 10, 15_000),
        ("RENAME", f"{tag}temporary", f"{tag}zset"),
        ("LREM", f"{tag}zset", -1, 500),
        ("EXEC",),
    ]
    replies = connection.execute_pipeline(commands)
    assert not [reply for reply in [*replies, *replies[-1]] if isinstance(reply, ReplyError)]
    for kind in ("hash", "stream"):
        payload = connection.execute_command("DUMP", tag + kind)
        connection.execute_command("RESTORE", f"{tag}{kind}-restored", 10**9, payload)


def test_large_keys_with_tls_and_a_password(cluster, tmp_path):
    credentials = Credentials(tmp_path)
    password = credentials.secrets["password"]
    tls_flags = [
        word
        for name, path in credentials.get_tls_settings().items()
        for word in (f"--{name}", path)
    ]
    tls_flags[0] = "--tls-ca-cert-file"
    user_flags = ("--requirepass", "x", "--user", "admin", "on", f">{password}", "~*", "+@all")
    environment = {"PINKV_TLS_CA_FILE": str(credentials.ca_file), "PINKV_ADMIN_PASSWORD": password}
    flags = (*tls_flags, "--tls-auth-clients", "no", *user_flags)
    with run_valkey_server(tmp_path / "valkey", *flags, environment=environment) as server:
        with cluster.connect_to_primary("{a}") as connection:
            write_large_keys(connection, "{a}")
        export = Export(
            *(cluster, tmp_path, [server], "rediss://admin@"),
            *("--redis-tls-ca-file", credentials.ca_file),
            *("--redis-password-file", tmp_path / "password"),
        )
        with export.follow() as process, cluster.connect_to_primary("{b}") as connection:
            write_large_keys(connection, "{b}")
            export.finish_and_compare(process)
        # The two new streams have pending entries that are deleted.
        assert export.count_reloaded_keys() == 2


def test_count_that_the_target_has_cached_is_outdated_by_an_update(cluster, tmp_path, valkey):
    client, export = cluster.create_client(), Export(cluster, tmp_path, [valkey])
    keys = [f"visitors:{index}" for index in range(10)]
    with export.follow() as process:
        for key in keys:
            client.execute_command("PFADD", key, *range(5000))
            # The first edit of a long string logs all of its pages.
            client.execute_command("PFADD", key, *range(5000, 5100))
        # It has the size of a HyperLogLog, and must keep its bytes.
        client.execute_command("SET", "plain", bytes(12_304))
        wait_until(lambda: valkey.execute_command("EXISTS", "plain", *keys) == 11, "they arrive")
        cached_counts = [valkey.execute_command("PFCOUNT", key) for key in keys]
        for key in keys:
            client.execute_command("PFADD", key, *(f"{key}:{number}" for number in range(5)))
        client.execute_command("SETRANGE", "plain", 5000, "x")
        export.request_finish()
        assert process.wait(60) == 0
    expected = [client.execute_command("PFCOUNT", key) for key in keys]
    assert expected != cached_counts
    assert [valkey.execute_command("PFCOUNT", key) for key in keys] == expected
    assert valkey.execute_command("GET", "plain") == client.execute_command("GET", "plain")
    assert export.count_reloaded_keys() == 0


def test_key_that_the_target_expires_before_its_renewal_arrives(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    fields = [word for number in range(500) for word in (number, "value")]
    keys = ["{s}session", "{s}large", "{s}renamed"]
    with export.follow() as process, cluster.connect_to_primary("{s}") as connection:
        deadline = int(time.time() * 1000) + 15_000
        connection.execute_command("SET", keys[0], "user")
        for key in (*keys[1:], "{s}fields"):
            connection.execute_command("HSET", key, *fields)
        connection.execute_pipeline(("PEXPIREAT", key, deadline) for key in keys)
        connection.execute_command("HPEXPIREAT", "{s}fields", deadline, "FIELDS", 2, 1, 2)
        connection.execute_command("SET", "{s}last", 1)
        wait_until(lambda: valkey.execute_command("EXISTS", "{s}last"), "the keys have arrived")
        process.send_signal(signal.SIGSTOP)
        renewals = [
            ("HSET", keys[1], "new", 1),
            ("RENAME", keys[2], "{s}destination"),
            *(("PEXPIREAT", key, FAR_DEADLINE) for key in (*keys[:2], "{s}destination")),
            ("HPERSIST", "{s}fields", "FIELDS", 1, 1),
        ]
        assert connection.execute_pipeline(renewals) == [1, "OK", 1, 1, 1, [1]]
        wait_until(lambda: time.time() * 1000 > deadline, "the deadline has passed")
        assert valkey.execute_command("EXISTS", *keys) == 0
        process.send_signal(signal.SIGCONT)
        export.finish_and_compare(process)
        with valkey.connect() as target:
            assert len(read_keys(target, [*keys, "{s}destination"])) == 3
    assert export.count_reloaded_keys() == 4


def generate_short_lived_write(generator):
    key, other = (f"{{t}}{generator.randrange(60)}" for _ in range(2))
    ttl, name = generator.randint(1, 1500), generator.randrange(200)
    pairs = [word for number in range(200) for word in (number, name)]
    return generator.choice(
        [
            ("SET", key, "x" * 5000, "PX", ttl),
            ("APPEND", key, name),
            ("HSET", key, *pairs),
            ("HINCRBY", key, name, 1),
            ("HPEXPIRE", key, ttl, "FIELDS", 200, *range(200)),
            ("HPEXPIRE", key, ttl, "FIELDS", 1, name),
            ("HPERSIST", key, "FIELDS", 1, name),
            ("RPUSH", key, *pairs),
            ("LPOP", key, 150),
            ("ZADD", key, *reversed(pairs)),
            ("ZREMRANGEBYRANK", key, 5, 100),
            ("XADD", key, "*", "field", name),
            *[("PEXPIRE", key, ttl)] * 3,
            ("PERSIST", key),
            ("RENAME", key, other),
            ("COPY", key, other, "REPLACE"),
        ]
    )


def test_deadlines_that_pass_within_the_lag(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    generator = random.Random(1)
    with export.follow() as process, cluster.connect_to_primary("{t}") as connection:
        for index in range(600):
            connection.execute_pipeline(generate_short_lived_write(generator) for _ in range(20))
            # No later write replaces this key.
            connection.execute_pipeline([("RENAME", f"{{t}}{index % 60}", f"{{t}}kept{index}")])
            time.sleep(0.01)
        time.sleep(1.5)
        export.finish_and_compare(process)
    assert export.count_reloaded_keys() > 0


@contextmanager
def write_continuously(cluster):
    """Writes whose repetition or loss changes the state, in many slots."""
    is_stopping = threading.Event()

    def write_keys():
        with cluster.create_client() as client:
            for number in range(10**9):
                if is_stopping.wait(0.001):
                    return
                tag = f"{{{number % 40}}}"
                with suppress(OSError):
                    client.execute_command("RPUSH", f"{tag}queue", *[f"{number}" * 30] * 20)
                    client.execute_command("LPOP", f"{tag}queue", 19 if number > 400 else 1)
                    client.execute_command("XADD", f"{tag}events", "MAXLEN", 50, "*", "n", number)
                    client.execute_command("SET", f"key{number % 3000}", number, "EX", 10**6)
                    client.execute_command("DEL", f"key{number * 7 % 3000}")

    thread = threading.Thread(target=write_keys)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()


def move_valkey_slot(source, target, slot):
    source_id, target_id = (
        server.execute_command("CLUSTER", "MYID") for server in (source, target)
    )
    target.execute_command("CLUSTER", "SETSLOT", slot, "IMPORTING", source_id)
    source.execute_command("CLUSTER", "SETSLOT", slot, "MIGRATING", target_id)
    while keys := source.execute_command("CLUSTER", "GETKEYSINSLOT", slot, 1):
        source.execute_command("MIGRATE", "127.0.0.1", target.port, keys[0], 0, 60_000)
        time.sleep(0.7)
    for server in (target, source):
        server.execute_command("CLUSTER", "SETSLOT", slot, "NODE", target_id)


def test_survives_faults_on_both_sides_and_its_own_restart(cluster, tmp_path):
    with run_valkey_cluster(tmp_path) as servers, ExitStack() as processes:
        export = Export(cluster, tmp_path, servers)
        with write_continuously(cluster):
            with export.follow():
                time.sleep(2)
            process = processes.enter_context(export.follow("--replace"))
            cluster.migrate_slots("0-4000", 1)
            cluster.restart_node(cluster.get_primary(1)["node"])
            slot = next(slot for tag in range(40) if (slot := compute_slot(str(tag))) < 5000)
            move_valkey_slot(servers[0], servers[1], slot)

            # The replica misses the last writes, and is then promoted.
            primary, replica = servers[2], servers[5]
            primary.execute_command("ACL", "SETUSER", "default", "-psync", "-sync")
            primary.execute_command("CLIENT", "KILL", "TYPE", "replica")
            offset = primary.execute_command("ROLE")[1]
            wait_until(lambda: primary.execute_command("ROLE")[1] > offset + 5000, "it has writes")
            primary.kill_server()
            replica.execute_command("CLUSTER", "FAILOVER", "TAKEOVER")
            export.wait_for_output(r"(?s)loaded 16384 slots.*loaded \d+ slots", process)
            primary.start_server()
            wait_for_valkey_cluster(servers, 3, 3)
            assert "last write at" in export.request_finish(timeout=3, check=False).stderr
            cluster.wait_until_healthy()
        export.finish_and_compare(process)


def test_follows_a_flush_and_a_restore(cluster, tmp_path):
    with run_valkey_cluster(tmp_path, 2, 0) as servers:
        export = Export(cluster, tmp_path, servers)
        with export.follow() as process, cluster.create_client() as client:
            for number in range(200):
                client.execute_command("SET", f"old{number}", number)
            cluster.run_admin_command("backup", "--output-dir", tmp_path / "backup")
            cluster.run_admin_command("flush", "--yes")
            for number in range(200):
                client.execute_command("SET", f"new{number}", number)
            restore_flags = ("--input-dir", tmp_path / "backup", "--slots", "0-9000", "--replace")
            cluster.run_admin_command("restore", *restore_flags)
            export.finish_and_compare(process)
        assert {key[:3] for key in read_valkey_keys(servers)} == {b"old", b"new"}


def test_notices_that_the_target_has_lost_the_deletion_of_old_keys(cluster, tmp_path):
    """It puts a slot back to a state during its clear, as a failover to a lagging replica does."""
    slot = compute_slot("old")
    with run_valkey_cluster(tmp_path, 1, 0) as [valkey], valkey.connect() as target:
        export = Export(cluster, tmp_path, [valkey])
        for first in range(0, 100_000, 5000):
            keys = (f"{{old}}{number}" for number in range(first, first + 5000))
            target.execute_command("MSET", *(word for key in keys for word in (key, 1)))
        tag = next(tag for tag in itertools.count() if compute_slot(str(tag)) == slot)
        position_key = f"pinkv-export:{{{tag}}}"

        def read_position_during_clear():
            while True:
                commands = [("GET", position_key), ("CLUSTER", "COUNTKEYSINSLOT", slot)]
                position, key_count = target.execute_pipeline([["MULTI"], *commands, ["EXEC"]])[-1]
                if position and key_count < 100_000:
                    return position if key_count > 1 else b"wrong, because the clear has ended"

        with ThreadPoolExecutor() as executor:
            position = executor.submit(read_position_during_clear)
            with export.follow("--replace") as process:
                valkey.execute_command("MSET", position_key, position.result(), "{old}0", 1)
                export.finish_and_compare(process)


def test_repeated_command_keeps_the_writes_of_the_targets_clients(cluster, tmp_path, valkey):
    def assert_refused(message, *flags):
        valkey.execute_command("SET", "order", "written in the target")
        assert message in export.run_export("--follow", *flags, check=False).stderr
        assert valkey.execute_command("GET", "order") == b"written in the target"

    export = Export(cluster, tmp_path, [valkey])
    with export.follow():
        pass
    assert_refused("an unfinished export; add --replace")
    assert_refused("has had other writes", "--replace")
    valkey.execute_command("FLUSHDB")
    for _ in range(2):
        with export.follow():
            pass
        with export.follow("--replace") as process:
            export.finish_and_compare(process)
        assert_refused("has finished, so clients may have written", "--replace")
        valkey.execute_command("FLUSHDB")


def test_restart_after_the_loss_of_the_cluster_keeps_the_clients_writes(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    with export.follow("--replace"), cluster.create_client() as client:
        client.execute_command("SET", "balance", 100)
        wait_until(lambda: valkey.execute_command("GET", "balance"), "the write has arrived")
    for name in cluster.node_names:
        cluster.kill_node(name)
    # Reads do not count as a use.
    with export.follow("--replace"):
        pass
    valkey.execute_command("INCRBY", "balance", 50)
    for _ in range(2):
        result = export.run_export("--follow", "--replace", check=False)
        assert "clients may have written" in result.stderr
        assert valkey.execute_command("GET", "balance") == b"150"
        valkey.execute_command("DEL", STATE_KEY)


@pytest.mark.parametrize("follows", [False, True])
def test_exports_the_archive_of_a_stopped_shard(start_cluster, tmp_path, valkey, follows):
    cluster = start_cluster(node_count=6)
    export = Export(cluster, tmp_path, [valkey])
    keys = [f"key{index}" for index in range(200)]
    with cluster.create_client() as client:
        for key in keys:
            client.execute_command("SET", key, 1)
    cluster.run_admin_command("archive", "start", "--wait", *export.location)
    running, stopped = ({copy["node"] for copy in cluster.get_copies(shard)} for shard in (0, 1))
    assert len(stopped - running) >= 2
    for name in stopped - running:
        cluster.kill_node(name)
    flags = ["--follow"] if follows else []
    with run_process((cluster.build.pinkv, *export.arguments, *flags), export.log_path) as process:
        wait_until(lambda: valkey.execute_command("EXISTS", *keys) == len(keys), "the keys exist")
        assert "shard 1 archives no log" in export.log_path.read_text()
        assert follows or process.wait(60) == 0


def test_restart_is_refused_before_a_finish_can_report_its_success(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    with export.follow("--replace"):
        assert list(tmp_path.glob("archive/exports/*"))


def test_finish_does_not_take_the_result_of_an_interrupted_one(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    with export.follow() as process:
        with export.start_finish(valkey) as finish:
            finish.kill()
        # The request outlives its process by 2 s, in which a loaded export may not finish.
        valkey.execute_command("PERSIST", FINISH_KEY)
        assert process.wait(60) == 0
    with cluster.create_client() as client:
        client.execute_command("SET", "order", "paid")
    assert "belongs to no export" in export.request_finish(check=False).stderr


def test_finish_notices_an_eviction_since_the_start(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    with export.follow() as process, cluster.create_client() as client:
        client.execute_command("SET", "session", "x" * 100_000, "EX", 3600)
        wait_until(lambda: valkey.execute_command("EXISTS", "session"), "the key has arrived")
        process.send_signal(signal.SIGSTOP)
        valkey.execute_command("CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", 1)
        wait_until(lambda: not valkey.execute_command("EXISTS", "session"), "it is evicted")
        valkey.execute_command("CONFIG", "SET", "maxmemory", 0)
        process.send_signal(signal.SIGCONT)
        export.finish_and_compare(process)
    valkey.execute_command("FLUSHDB")
    with export.follow() as process:
        valkey.execute_command("CONFIG", "SET", "maxmemory", "1gb")
        assert process.wait(60) != 0
    assert "maxmemory-policy volatile-lru" in export.log_path.read_text()


@contextmanager
def delay_first_load(valkey, is_delayed, is_resumed):
    """A proxy that holds an export's first script until `is_resumed`. From that script on, it
    answers no request for the export's state, like a connection that hangs."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection(("127.0.0.1", valkey.port)) as server:
                peers = {self.request: server, server: self.request}
                while data := (sender := select.select(peers, [], [])[0][0]).recv(1 << 20):
                    if b"\r\nSCRIPT\r\n" in data:
                        is_delayed.set()
                        is_resumed.wait()
                    reads_state = data.startswith(b"*2\r\n") and STATE_KEY.encode() in data
                    if not (reads_state and is_delayed.is_set()):
                        peers[sender].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"redis://127.0.0.1:{proxy.server_address[1]}"
        finally:
            is_resumed.set()
            proxy.shutdown()


def test_delayed_load_deletes_nothing_after_another_export_has_finished(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    is_delayed, is_resumed = threading.Event(), threading.Event()
    with delay_first_load(valkey, is_delayed, is_resumed) as url:
        flags = (*export.location, "--to", url, "--scratch-dir", tmp_path, "--follow")
        with run_process((cluster.build.pinkv, "export", *flags), tmp_path / "first.log"):
            assert is_delayed.wait(60)
            with export.follow("--replace") as process:
                export.request_finish()
                assert process.wait(60) == 0
            valkey.execute_command("SET", "order", "paid")
            is_resumed.set()
            wait_until(lambda: valkey.execute_command("DBSIZE") >= 16384, "it has its positions")
            time.sleep(2)
            assert valkey.execute_command("GET", "order") == b"paid"


def test_export_that_is_killed_during_a_finish_loses_no_write(cluster, tmp_path, valkey):
    """It dies after the request, while it removes its positions, and just after its release."""
    export = Export(cluster, tmp_path, [valkey])
    steps = [
        lambda: True,
        lambda: valkey.execute_command("DBSIZE") < 16384,
        lambda: not valkey.execute_command("EXISTS", STATE_KEY),
    ]
    with cluster.create_client() as client:
        for count, is_reached in enumerate(steps, 1):
            with export.follow("--replace") as process:
                client.execute_command("INCR", "orders")
                with export.start_finish(valkey) as finish:
                    while not is_reached() and finish.poll() is None:
                        pass
                    process.kill()
                    process.wait()
                    if valkey.execute_command("EXISTS", STATE_KEY):
                        finish.kill()
            if finish.returncode == 0:
                assert valkey.execute_command("GET", "orders") == b"%d" % count
                assert (
                    "has finished" in export.run_export("--follow", "--replace", check=False).stderr
                )
                valkey.execute_command("FLUSHDB")
            wait_until(lambda: not valkey.execute_command("EXISTS", FINISH_KEY), "it has expired")
    assert finish.returncode == 0


def test_refuses_a_target_that_evicts_keys(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    valkey.execute_command("CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", "1gb")
    assert "maxmemory-policy volatile-lru" in export.run_export(check=False).stderr
    valkey.execute_command("CONFIG", "SET", "maxmemory", 0)
    export.run_export()


def test_refuses_the_source_of_a_running_import(cluster, tmp_path, valkey, start_importer):
    valkey.execute_command("SET", "order", 1)
    start_importer(cluster, valkey).wait_for_state()
    export = Export(cluster, tmp_path, [valkey])
    assert "running `pinkv import`" in export.run_export("--replace", check=False).stderr
    assert valkey.execute_command("KEYS", "*") == [b"order"]


def test_refuses_a_cluster_whose_importer_it_cannot_see(cluster, tmp_path, valkey, start_importer):
    valkey.execute_command("SET", "order", 1)
    export = Export(cluster, tmp_path, [valkey])
    valkey.execute_command("ACL", "SETUSER", "default", "-client")
    start_importer(cluster, valkey).wait_for_state()
    for flags in ([], ["--follow"]):
        result = export.run_export("--replace", *flags, check=False)
        assert "running `pinkv import`" in result.stderr
        assert valkey.execute_command("KEYS", "*") == [b"order"]


def test_writes_only_to_a_target_that_belongs_to_it(cluster, tmp_path, valkey):
    export = Export(cluster, tmp_path, [valkey])
    assert "belongs to no export" in export.request_finish(check=False).stderr
    own_address = "redis://" + cluster.get_seeds()[0]
    arguments = ("export", *export.location, "--replace", "--to", own_address)
    result = cluster.build.run_pinkv(*arguments, "--scratch-dir", tmp_path, check=False)
    assert "is pinkv" in result.stderr

    with export.follow() as paused_process, cluster.create_client() as client:
        paused_process.send_signal(signal.SIGSTOP)
        with export.follow("--replace", log_path=tmp_path / "second.log") as process:
            export.request_finish()
            assert process.wait(60) == 0
        valkey.execute_command("SET", "key", "written after the cutover")
        client.execute_command("SET", "key", "written to the old cluster")
        paused_process.send_signal(signal.SIGCONT)
        assert paused_process.wait(60) == 1
    assert "another export has finished" in export.log_path.read_text()
    assert valkey.execute_command("KEYS", "*") == [b"key"]
    assert valkey.execute_command("GET", "key") == b"written after the cutover"
