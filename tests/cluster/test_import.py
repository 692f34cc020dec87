"""`pinkv import` as a replica of its source."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from command_generator import SKETCH_KEYS, STREAM_TEMPLATES, CommandGenerator
from harness import ReplyError, compute_slot, wait_until
from harness.credentials import Credentials
from harness.importer import get_import_status
from harness.valkey import run_valkey_cluster
from import_support import (
    DEADLINE,
    count_snapshots,
    execute_commands,
    finish_and_compare,
    list_shop_commands,
    read_error,
    read_info,
    wait_until_applied,
)
from key_states import assert_equal_keys, read_all_keys, read_pinkv_keys

pytestmark = pytest.mark.conda

# A script changes the source, and no replica hears of it.
UNREPLICATED_SCRIPT = "redis.set_repl(redis.REPL_NONE) return redis.call(unpack(ARGV))"


def increment_counters(server, count=2000):
    execute_commands(server, [("INCR", f"counter:{index % 300}") for index in range(count)])


@pytest.mark.parametrize(
    ("version", "is_diskless"), [(None, "yes"), (None, "no"), (7, "yes"), (8, "yes")]
)
def test_every_type_arrives_by_snapshot_and_by_stream(
    cluster, start_source, start_importer, version, is_diskless
):
    source = start_source("--repl-diskless-sync", is_diskless, version=version)
    execute_commands(source, list_shop_commands("snapshot:"))
    importer = start_importer(cluster, source)
    status = importer.wait_for_state()
    assert status["keys"] == status["shards"][0]["total_keys"] == source.execute_command("DBSIZE")
    with pytest.raises(ReplyError, match="READONLY"):
        cluster.create_client().execute_command("SET", "cart", 1)

    execute_commands(source, list_shop_commands("stream:"))
    finish_and_compare(cluster, [importer], [source])
    assert count_snapshots(source) == 1
    assert cluster.create_client().execute_command("SET", "cart", 1) == "OK"


@pytest.mark.parametrize("flags", [(), ("--scan",)])
def test_redis_6_is_imported_with_its_relative_ttls(cluster, start_source, start_importer, flags):
    source = start_source(version=6)
    commands = [
        *list_shop_commands("shop:", has_field_ttls=False),
        ("SETEX", "a", 1000, 1),
        ("SET", "b", 1, "NX", "PX", 1_000_000),
        ("EVAL", "redis.call('INCR', KEYS[1]) redis.call('EXPIRE', KEYS[1], 1000)", 1, "c"),
    ]
    execute_commands(source, commands if flags else list_shop_commands("old:", 500, False))
    importer = start_importer(cluster, source, *flags)
    importer.wait_for_state()
    start_time = time.time()
    if not flags:
        execute_commands(source, commands)
    cluster.run_admin_command("import", "finish")
    client = cluster.create_client()
    with source.connect() as connection:
        for key in "abc":
            expected = connection.execute_command("PTTL", key) + 1000 * time.time()
            error = client.execute_command("PEXPIRETIME", key) - expected
            assert abs(error) <= 1000 * (time.time() - start_time) + 2000
        for prefix in ["shop:"] if flags else ["old:", "shop:"]:
            for name, key, *arguments in [
                ("XRANGE", "events", "-", "+"),
                ("XPENDING", "events", "g"),
                ("LRANGE", "history", 0, -1),
                ("ZRANGE", "leaderboard", 0, -1),
                ("HMGET", "cart:39", "sku0", "sku39"),
                ("SCARD", "tokens"),
            ]:
                request = (name, prefix + key, *arguments)
                assert client.execute_command(*request) == connection.execute_command(*request)


@pytest.mark.parametrize("version", [None, 7, 8])
@pytest.mark.parametrize("templates", [None, STREAM_TEMPLATES])
def test_generated_commands_keep_pinkv_equal_to_a_real_replica(
    cluster, start_source, start_importer, version, templates
):
    """A primary does not replicate everything, such as a consumer that XCLAIM gives nothing."""
    source = start_source(version=version)
    replica = start_source("--replicaof", "127.0.0.1", source.port, version=version)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    wait_until(replica.has_synced, "the replica has synced")

    def count_sketches(states, client):
        """Equal registers have several encodings."""
        keys = states.keys() & map(str.encode, SKETCH_KEYS)
        return states | {key: client.execute_command("PFCOUNT", key) for key in keys}

    generator = CommandGenerator(seed=5, name_count=150, templates=templates)
    for _ in range(6):
        with source.connect() as connection:
            for _ in range(600):
                request = [part.encode("latin-1") for part in generator.generate_request()]
                if version == 8 and b"entriesread" in request:
                    continue  # Unlike Valkey and pinkv, it lowers a count above the added entries.
                [keys] = connection.execute_pipeline([("COMMAND", "GETKEYS", *request)])
                if isinstance(keys, list) and len({*map(compute_slot, keys)}) == 1:
                    connection.execute_pipeline([request])
            assert connection.execute_command("WAIT", 2, 60_000) == 2, importer.read_log()
        assert_equal_keys(
            count_sketches(read_pinkv_keys(cluster), cluster.create_client()),
            count_sketches(read_all_keys([replica.connect()]), replica),
        )
    assert count_snapshots(source) == 2


def test_commands_beyond_one_slot_or_one_transaction_are_split(cluster, source, start_importer):
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    script = "for i = 1, 150000 do redis.call('ZADD', KEYS[1], i, i) end"
    execute_commands(
        source,
        [
            ("SET", "flushed", 1),
            ("FLUSHALL",),
            ("MSET", *itertools.chain(*((f"key{index}", index) for index in range(100)))),
            ("DEL", "key1", "key2", "missing"),
            ("MULTI",),
            ("INCR", "key3"),
            ("PUBLISH", "channel", "message"),
            ("INCR", "key4"),
            ("EXEC",),
            ("SADD", "tokens", *range(150_000)),
            ("EVAL", script, 1, "leaderboard"),
            *(("XADD", "events", "MAXLEN", "~", 9, "LIMIT", 500, "*", "n", n) for n in range(300)),
            ("PFADD", "visitors", *range(5000)),
            ("PFCOUNT", "visitors"),
            ("DEL", "visitors"),
        ],
    )
    finish_and_compare(cluster, [importer], [source])


def test_session_that_the_stream_renews_outlives_its_deadline_in_the_snapshot(
    cluster, start_source, start_importer
):
    source = start_source("--rdb-key-save-delay", 100_000)
    deadline = round(1000 * time.time()) + 8000
    execute_commands(
        source,
        [
            *(("SET", f"filler{index}", 1) for index in range(10)),
            *(("SET", key, "user", "PXAT", deadline) for key in ("session", "abandoned")),
            ("HSETEX", "tokens", "PXAT", deadline, "FIELDS", 2, "renewed", 1, "abandoned", 2),
        ],
    )
    importer = start_importer(cluster, source)
    wait_until(lambda: read_info(source, "stats")["total_forks"] == "1", "the source forks")
    importer.process.send_signal(signal.SIGSTOP)
    assert source.execute_command("PEXPIREAT", "session", DEADLINE) == 1
    assert source.execute_command("HPEXPIREAT", "tokens", DEADLINE, "FIELDS", 1, "renewed") == [1]
    wait_until(lambda: source.execute_command("HLEN", "tokens") == 1, "the deadline has passed")
    importer.process.send_signal(signal.SIGCONT)
    finish_and_compare(cluster, [importer], [source])
    assert count_snapshots(source) == 1
    assert cluster.create_client().execute_command("PEXPIRETIME", "session") == DEADLINE


def test_restarted_importer_continues_the_stream_and_repeats_nothing(
    cluster, source, start_importer
):
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    for _ in range(5):
        wait_until(
            lambda: read_info(source, "replication")["connected_slaves"] == "1", "it is back"
        )
        increment_counters(source, 20_000)
        importer.restart_importer()
        increment_counters(source)
    wait_until_applied(cluster, source)
    assert source.execute_command("CLIENT", "KILL", "TYPE", "replica") == 1
    increment_counters(source)
    finish_and_compare(cluster, [importer], [source])
    assert count_snapshots(source) == 1


def test_new_snapshot_replaces_the_keys_when_the_backlog_is_gone(
    cluster, start_source, start_importer
):
    source = start_source("--repl-backlog-size", "16kb")
    source.execute_command("SET", "deleted", 1)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    importer.kill_importer()
    source.execute_command("DEL", "deleted")
    increment_counters(source, 20_000)
    importer.restart_importer()
    finish_and_compare(cluster, [importer], [source])
    assert count_snapshots(source) == 2


@pytest.mark.parametrize("restarts_importer", [False, True])
@pytest.mark.parametrize("loses_writes", [False, True])
def test_failover_of_the_source_needs_a_snapshot_only_if_it_loses_imported_writes(
    cluster, start_source, start_importer, loses_writes, restarts_importer
):
    primary = start_source("--repl-ping-replica-period", 3600)  # A ping could be lost too.
    replica = start_source("--replicaof", "127.0.0.1", primary.port)
    wait_until(replica.has_synced, "the replica has synced")
    importer = start_importer(cluster, f"redis://{primary.address},{replica.address}")
    importer.wait_for_state()
    with primary.connect() as connection:
        connection.execute_pipeline([("INCR", "counter:1"), ("WAIT", 2, 0)])
    replica.execute_command("REPLICAOF", "NO", "ONE")
    if loses_writes:
        client = cluster.create_client()
        assert client.execute_command("GET", "lost") is None
        execute_commands(primary, [("INCR", "counter:1"), ("SET", "lost", 1)])
        # The offset from which a restart continues usually does not include this write yet.
        wait_until(lambda: client.execute_command("GET", "lost"), "it arrives", interval=0.001)
    if restarts_importer:
        importer.kill_importer()
    primary.kill_server()
    increment_counters(replica)
    if restarts_importer:
        importer.restart_importer()
    finish_and_compare(cluster, [importer], [replica])
    assert count_snapshots(replica) == loses_writes


def test_recovery_of_a_shard_makes_the_running_importer_take_a_snapshot(
    start_cluster, source, start_importer
):
    """Shard 1 does not hold the progress, so no later write finds that it has lost some."""
    cluster = start_cluster(node_count=6)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    cluster.run_admin_command("verify")
    survivor, other = (copy["node"] for copy in cluster.get_copies(1, "replica"))
    primary = cluster.get_primary(1)["node"]
    cluster.kill_node(survivor)
    increment_counters(source)
    wait_until_applied(cluster, source)
    cluster.kill_node(primary)
    cluster.kill_node(other)
    cluster.start_node(survivor)
    command = ("recover-shard", 1)
    wait_until(
        lambda: "With --accept" in cluster.run_admin_command(*command, check=False).stderr,
        "the dry run names a loss",
    )
    cluster.run_admin_command(*command, "--accept-data-loss", "--wait", timeout=120)
    wait_until(lambda: count_snapshots(source) >= 2, "the importer takes a snapshot")
    finish_and_compare(cluster, [importer], [source])


def test_source_with_tls_and_a_password(cluster, start_source, start_importer, tmp_path):
    credentials = Credentials(tmp_path)
    files = {"ca": credentials.ca_file, "cert": tmp_path / "node.crt", "key": tmp_path / "node.key"}
    source = start_source(
        *("--tls-ca-cert-file", files["ca"], "--tls-auth-clients", "optional"),
        *("--tls-cert-file", files["cert"], "--tls-key-file", files["key"]),
        *("--user", "default", "off"),
        *("--user", "admin", "on", ">p@ss/word", "~*", "+@all"),
        environment={"PINKV_TLS_CA_FILE": str(files["ca"]), "PINKV_ADMIN_PASSWORD": "p@ss/word"},
    )
    execute_commands(source, list_shop_commands("shop:", large_count=1000))
    flags = [part for name, path in files.items() for part in (f"--redis-tls-{name}-file", path)]
    url = f"rediss://admin@{source.address}"
    (password_file := tmp_path / "redis-password").write_text("x\n")
    login_flags = (*flags, "--redis-password-file", password_file)
    assert "WRONGPASS" in read_error(start_importer(cluster, url, *login_flags))
    importer = start_importer(cluster, f"rediss://admin:p%40ss%2Fword@{source.address}", *flags)
    assert importer.wait_for_exit() != 0
    assert "Use --redis-password-file" in importer.read_log()
    assert "certificate" in read_error(start_importer(cluster, f"rediss://{source.address}"))
    assert get_import_status(cluster)["state"] == "none"

    password_file.write_text("p@ss/word\n")
    importer = start_importer(cluster, url, *login_flags)
    assert importer.wait_for_state()["source"] == url
    increment_counters(source)
    finish_and_compare(cluster, [importer], [source], *login_flags)


@pytest.mark.parametrize("flags", [(), ("--scan",)])
def test_keys_that_pinkv_cannot_hold_are_named(cluster, start_source, start_importer, flags):
    source = start_source(version=8)
    long_name = "k" * 70_000
    execute_commands(
        source,
        [
            ("SET", "cart", 1),
            ("SETRANGE", "video", 64 << 20, "x"),
            ("SADD", "tags", "short", long_name),
            ("SET", long_name, 1),
            ("VADD", "vectors", "VALUES", 2, 1, 0, "a"),
        ],
    )
    importer = start_importer(cluster, source, *flags)
    lines = read_error(importer).splitlines()
    assert "cannot hold 4 of the source's keys" in lines[0]
    assert sorted(line[3:7] for line in lines[1:]) == ["kkkk", "tags", "vect", "vide"]
    assert any("module type vectorset" in line for line in lines)
    assert "cannot hold 4" in get_import_status(cluster)["shards"][0]["error"]
    assert "cannot hold 4" in cluster.run_admin_command("import", "finish", check=False).stderr

    source.execute_command("DEL", "video", "tags", long_name, "vectors")
    importer.restart_importer()
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [source])


@pytest.mark.parametrize("flags", [(), ("--scan",)])
def test_other_databases_are_refused_until_one_is_selected(cluster, source, start_importer, flags):
    execute_commands(source, [("SET", "cart", 1), ("SELECT", 3), ("SET", "session", 2)])
    assert "1 keys in db3" in read_error(start_importer(cluster, source, *flags))
    importer = start_importer(cluster, f"redis://{source.address}/3", *flags)
    importer.wait_for_state()
    expected = {b"session": ("string", -1, b"2")}
    if not flags:
        execute_commands(source, [("SELECT", 3), ("INCR", "session")])
        wait_until_applied(cluster, source)
        importer.restart_importer()  # The stream does not select the database again.
        execute_commands(source, [("SELECT", 3), ("INCR", "session"), ("SELECT", 0), ("FLUSHDB",)])
        expected = {b"session": ("string", -1, b"4")}
    cluster.run_admin_command("import", "finish")
    assert read_pinkv_keys(cluster) == expected


def test_geospatial_indexes_need_a_flag_and_functions_are_refused(cluster, source, start_importer):
    source.execute_command("GEOADD", "visitors", 1, 2, "a")
    assert "uses geospatial indexes" in read_error(start_importer(cluster, source))
    library = "#!lua name=shop\nredis.register_function('f', function() return 1 end)"
    source.execute_command("FUNCTION", "LOAD", library)
    importer = start_importer(cluster, source, "--allow-unusable-types")
    assert "function libraries" in read_error(importer)
    source.execute_command("FUNCTION", "FLUSH")
    importer.restart_importer()
    importer.wait_for_state()
    source.execute_command("GEOADD", "visitors", 3, 4, "b")
    finish_and_compare(cluster, [importer], [source])


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ([("SORT", "list", "STORE", "sorted")], '"SORT" with "list": pinkv lacks that command'),
        ([("RENAME", "list", "other")], '"list" and "other" are in different slots'),
        ([("SELECT", 1), ("SET", "cart", 1), ("DEL", "cart")], "it is in database 1"),
        ([("SETRANGE", "a", 64 << 20, "x"), ("DEL", "a")], "pinkv cannot apply a command"),
    ],
)
def test_command_that_pinkv_cannot_follow_stops_the_import_until_a_new_snapshot(
    cluster, source, start_importer, commands, message
):
    source.execute_command("RPUSH", "list", 2, 1)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    execute_commands(source, commands)
    assert message in read_error(importer)
    result = cluster.run_admin_command("import", "finish", check=False)
    assert (result.returncode, message in result.stderr) == (1, True)
    importer.restart_importer()
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [source])


def test_resharding_stops_the_importers_and_their_restart_follows_it(
    cluster, start_importer, tmp_path
):
    with run_valkey_cluster(tmp_path, replica_count=0) as servers:
        slot = compute_slot("{b}")
        assert slot < 16384 // 3
        execute_commands(servers[0], [("SET", f"{{b}}{index}", index) for index in range(20)])
        servers[2].execute_command("SET", "a", 1)
        importers = [start_importer(cluster, servers[0], "--part", f"{n}/3") for n in (1, 2, 3)]
        importers[0].wait_for_state()

        ids = [server.execute_command("CLUSTER", "MYID") for server in servers]
        servers[1].execute_command("CLUSTER", "SETSLOT", slot, "IMPORTING", ids[0])
        servers[0].execute_command("CLUSTER", "SETSLOT", slot, "MIGRATING", ids[1])
        keys = servers[0].execute_command("CLUSTER", "GETKEYSINSLOT", slot, 100)
        servers[0].execute_command(
            "MIGRATE", "127.0.0.1", servers[1].port, "", 0, 60_000, "KEYS", *keys
        )
        assert "the source is being resharded" in read_error(importers[1])
        assert cluster.run_admin_command("import", "finish", check=False).returncode == 1
        for server in (servers[1], servers[0], servers[2]):
            server.execute_command("CLUSTER", "SETSLOT", slot, "NODE", ids[1])
        assert f"slots {slot} have moved" in read_error(importers[0])

        for importer in importers[:2]:
            importer.restart_importer()
        importers[0].wait_for_state()
        finish_and_compare(cluster, importers, servers)
        assert count_snapshots(servers[2]) == 1


def test_finish_refuses_a_source_with_writers_or_other_data(cluster, source, start_importer):
    execute_commands(source, [("HSET", "cart", "sku", 1), ("SET", "session", 1)])
    importer = start_importer(cluster, source)
    importer.wait_for_state()

    def read_finish_error():
        result = cluster.run_admin_command("import", "finish", check=False)
        assert result.returncode == 1
        assert get_import_status(cluster)["state"] != "finished"
        return result.stderr

    with source.connect() as writer:
        is_writing = True

        def write_periodically():
            while is_writing:
                writer.execute_command("HSETNX", "cart", "sku", 1)
                time.sleep(0.01)

        with ThreadPoolExecutor() as executor:
            executor.submit(write_periodically)
            try:
                assert "has run write commands (hsetnx)" in read_finish_error()
            finally:
                is_writing = False

    for change, reversal, message in [
        (("SET", "extra", 1), ("DEL", "extra"), "the source has 3 keys, and pinkv has 2"),
        (("HSET", "cart", "sku", 2), ("HSET", "cart", "sku", 1), '"cart": HGET returns "2" on'),
        (("PEXPIREAT", "session", DEADLINE), ("PERSIST", "session"), '"session": PEXPIRETIME'),
    ]:
        source.execute_command("EVAL", UNREPLICATED_SCRIPT, 0, *change)
        assert message in read_finish_error()
        source.execute_command("EVAL", UNREPLICATED_SCRIPT, 0, *reversal)
    finish_and_compare(cluster, [importer], [source])
    cluster.run_admin_command("import", "finish")


def test_repeated_finish_fails_once_the_source_has_been_written(cluster, source, start_importer):
    """An operator whose first run was interrupted resumes the writers, and tries again later."""
    increment_counters(source)
    importer = start_importer(cluster, source)
    url = importer.wait_for_state()["source"]
    finish_and_compare(cluster, [importer], [source])
    assert get_import_status(cluster)["source"] == url
    cluster.run_admin_command("import", "finish")

    source.execute_command("INCR", "counter:1")
    result = cluster.run_admin_command("import", "finish", check=False)
    assert (result.returncode, "the source has run a write" in result.stderr) == (1, True)
    cluster.run_admin_command("flush", "--yes")
    importer.restart_importer()
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [source])


def test_url_with_separate_servers_or_clusters_is_refused(
    cluster, start_source, start_importer, tmp_path
):
    servers = [start_source(), start_source()]
    with (
        run_valkey_cluster(tmp_path / "first", shard_count=1, replica_count=0) as [first],
        run_valkey_cluster(tmp_path / "second", shard_count=1, replica_count=0) as [second],
    ):
        for pair in (servers, (first, second), (servers[0], first)):
            url = "redis://" + ",".join(server.address for server in pair)
            assert "have separate data" in read_error(start_importer(cluster, url))
    assert get_import_status(cluster)["state"] == "none"

    servers[0].execute_command("SET", "cart", 1)
    importer = start_importer(cluster, f"redis://{servers[0].address},localhost:{servers[0].port}")
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], servers[:1])


def test_former_primary_that_is_not_a_replica_is_never_taken_for_the_source(
    cluster, start_source, start_importer
):
    primary = start_source()
    replica = start_source("--replicaof", "127.0.0.1", primary.port)
    wait_until(replica.has_synced, "the replica has synced")
    importer = start_importer(cluster, f"redis://{primary.address},{replica.address}")
    importer.wait_for_state()
    replica.execute_command("REPLICAOF", "NO", "ONE")
    increment_counters(replica)
    result = cluster.run_admin_command("import", "finish", check=False)
    assert (result.returncode, "have separate data" in result.stderr) == (1, True)

    primary.kill_server()
    client = cluster.create_client()
    wait_until(lambda: client.execute_command("GET", "counter:1"), "it follows the new primary")
    primary.start_server()  # It is empty, and a primary.
    wait_until_applied(cluster, replica)
    time.sleep(1.5)  # The importer reads the topology twice a second.
    finish_and_compare(cluster, [importer], [replica], "--from", f"redis://{replica.address}")
    assert count_snapshots(primary) == 0


def test_finish_succeeds_while_keys_keep_expiring(cluster, source, start_importer):
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    execute_commands(source, [("SET", f"s{n}", n, "PX", 1 + n // 2) for n in range(40_000)])
    cluster.run_admin_command("import", "finish")
    assert importer.wait_for_exit() == 0


def test_abort_empties_the_cluster_and_only_an_empty_one_imports(cluster, source, start_importer):
    increment_counters(source)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    cluster.run_admin_command("import", "abort")
    assert "has been aborted" in read_error(importer)
    assert (get_import_status(cluster)["state"], read_pinkv_keys(cluster)) == ("aborted", {})
    assert "no import" in cluster.run_admin_command("import", "finish", check=False).stderr

    cluster.create_client().execute_command("SET", "cart", 1)
    importer.restart_importer()
    assert importer.wait_for_exit() != 0
    assert "needs an empty cluster" in importer.read_log()
    assert cluster.create_client().execute_command("INCR", "cart") == 2


def test_second_importer_of_a_part_replaces_the_first(cluster, source, start_importer):
    first = start_importer(cluster, source)
    first.wait_for_state()
    second = start_importer(cluster, source)
    while first.process.poll() is None:
        increment_counters(source, 200)
        time.sleep(0.05)
    assert "another importer" in read_error(first)
    finish_and_compare(cluster, [second], [source])


def test_atomic_slot_migration_of_valkey_is_a_resharding_too(cluster, start_importer, tmp_path):
    with run_valkey_cluster(tmp_path, replica_count=0) as servers:
        execute_commands(servers[0], [("INCR", f"{{b}}{index}") for index in range(20)])
        importer = start_importer(cluster, servers[0])
        importer.wait_for_state()
        slot, node_id = compute_slot("{b}"), servers[1].execute_command("CLUSTER", "MYID")
        servers[0].execute_command(
            "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE", node_id
        )
        assert "the source is being resharded" in read_error(importer)

        def has_moved(server):
            return [slot, slot] in (
                entry[:2] for entry in server.execute_command("CLUSTER", "SLOTS")
            )

        wait_until(lambda: all(map(has_moved, servers)), "every server knows the new owner")
        wait_until(lambda: servers[0].execute_command("DBSIZE") == 0, "the old keys are gone")
        servers[1].execute_command("INCR", "{b}0")
        importer.restart_importer()
        importer.wait_for_state()
        finish_and_compare(cluster, [importer], servers)
