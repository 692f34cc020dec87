"""The runbook in docs/cutover.md."""

import random
import runpy
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest

from harness import REPOSITORY_ROOT, Connection, compute_slot, reserve_ports, wait_until

pytestmark = pytest.mark.conda

PAYLOAD_LIMIT_BYTES = 64 << 20
DEADLINE = round(1000 * time.time()) + 86_400_000


@contextmanager
def run_valkey(directory, *extra_flags):
    log_file = directory / "standalone.log"
    log_file.touch()
    with reserve_ports(1) as (port,):
        flags = ["--bind", "127.0.0.1", "--port", str(port), "--save", "", "--logfile", log_file]
        with subprocess.Popen(["valkey-server", *flags, *extra_flags], cwd=directory) as server:
            try:
                wait_until(lambda: "Ready to accept" in log_file.read_text(), "Valkey listens")
                yield f"127.0.0.1:{port}"
            finally:
                server.kill()


@pytest.fixture
def standalone_valkey(tmp_path):
    with run_valkey(tmp_path) as address:
        yield address


def write_shop(connection, leaderboard_bytes):
    """Returns the type of each key."""
    generator = random.Random(1)
    commands = []
    for index in range(1500):
        items = [part for item in range(1 + index % 40) for part in (f"sku{item}", item)]
        commands += [
            ("HSET", f"cart:{index}", *items),
            (
                "SET",
                f"session:{index}",
                b"user=%d;" % index * (index % 50) + generator.randbytes(9),
            ),
            ("SADD", f"seen:{index}", *(items if index % 2 else items[1::2])),
            ("PEXPIREAT", f"session:{index}", DEADLINE + index),
        ]
    commands += [("ZADD", "friends", "-inf", "a", "0.1", "b"), ("PEXPIREAT", "cart:7", DEADLINE)]
    for _ in range(leaderboard_bytes // 1_000_000):
        members = ((repr(generator.random()), generator.randbytes(1000)) for _ in range(1000))
        commands.append(("ZADD", "leaderboard", *(part for member in members for part in member)))
    commands += [
        ("RPUSH", "queue", "job", "1", "job"),
        ("RPUSH", "history", *(generator.randrange(100) for _ in range(25_500))),
    ]
    commands.append(("PEXPIREAT", "leaderboard", DEADLINE))
    connection.execute_pipeline(commands)
    return {command[1]: command[0] for command in commands if command[0] != "PEXPIREAT"}


def read_shop(client, keys):
    """Returns the content and the deadline of each key."""

    def read_content(key):
        if keys[key] == "SET":
            return client.execute_command("GET", key)
        if keys[key] == "SADD":
            return set(client.execute_command("SMEMBERS", key))
        if keys[key] == "RPUSH":
            return client.execute_command("LRANGE", key, 0, -1)
        if keys[key] == "HSET":
            fields = client.execute_command("HGETALL", key)
            return dict(zip(fields[::2], fields[1::2], strict=True))
        entries = []
        for start in range(0, client.execute_command("ZCARD", key), 5000):
            entries += client.execute_command("ZRANGE", key, start, start + 4999, "WITHSCORES")
        return entries[::2], [*map(float, entries[1::2])]

    return {key: (read_content(key), client.execute_command("PEXPIRETIME", key)) for key in keys}


def copy_keys(source, target, *flags):
    command = [REPOSITORY_ROOT / "tools/copy-keys", f"redis://{source}", f"redis://{target}"]
    return subprocess.run([*command, *flags], capture_output=True, text=True, check=False)


def test_shop_moves_in_and_out_with_equal_contents_and_deadlines(
    cluster, standalone_valkey, valkey_address
):
    with Connection(standalone_valkey) as source, Connection(valkey_address) as destination:
        keys = write_shop(source, leaderboard_bytes=70_000_000)
        assert len(source.execute_command("DUMP", "leaderboard")) > PAYLOAD_LIMIT_BYTES
        expected = read_shop(source, keys)

        result = copy_keys(standalone_valkey, cluster.get_seeds()[0])
        assert result.returncode == 0, result.stderr
        is_equal = read_shop(cluster.create_client(), keys) == expected
        assert is_equal

        result = copy_keys(cluster.get_seeds()[0], valkey_address)
        assert result.returncode == 0, result.stderr
        assert destination.execute_command("DBSIZE") == len(keys)
        is_equal = read_shop(destination, keys) == expected
        assert is_equal


@pytest.mark.parametrize("entry_count", [30, 20_500])
def test_stream_moves_in_and_out_with_its_groups(
    cluster, standalone_valkey, valkey_address, entry_count
):
    def read_stream(connection):
        stream, groups, pending, entries = connection.execute_pipeline(
            [
                ("XINFO", "STREAM", "events"),
                ("XINFO", "GROUPS", "events"),
                ("XPENDING", "events", "g", "-", "+", 1000),
                ("XRANGE", "events", "-", "+"),
            ]
        )
        # Without the sizes of Valkey's tree, and with idle times in hours.
        return (
            stream[6:],
            groups,
            [(*row[:2], row[2] // 3_600_000, row[3]) for row in pending],
            entries,
        )

    with Connection(standalone_valkey) as source, Connection(valkey_address) as destination:
        source.execute_pipeline(
            [
                *(
                    ("XADD", "events", f"{index // 3}-*", "n", index)
                    for index in range(entry_count)
                ),
                ("XGROUP", "CREATE", "events", "g", 0),
                ("XGROUP", "CREATE", "events", "unread", "$"),
                ("XGROUP", "CREATECONSUMER", "events", "g", "idle"),
                (
                    "XREADGROUP",
                    "GROUP",
                    "g",
                    "a",
                    "COUNT",
                    entry_count // 50 + 9,
                    "STREAMS",
                    "events",
                    ">",
                ),
                ("XCLAIM", "events", "g", "b", 0, "1-1", "IDLE", 7_300_000),
                ("XDEL", "events", f"{(entry_count - 1) // 3}-0"),
                # These entries stay pending.
                ("XDEL", "events", "2-0"),
                ("XTRIM", "events", "MINID", "1-0"),
            ]
        )
        expected = read_stream(source)
        seed = cluster.get_seeds()[0]
        with cluster.connect_to_primary("events") as primary:
            for addresses, copy in (
                ((standalone_valkey, seed), primary),
                ((seed, valkey_address), destination),
            ):
                result = copy_keys(*addresses)
                assert result.returncode == 0, result.stderr
                is_equal = read_stream(copy) == expected
                assert is_equal, addresses


def test_redis_cli_imports_a_shop(cluster, standalone_valkey):
    with Connection(standalone_valkey) as source:
        keys = write_shop(source, leaderboard_bytes=2_000_000)
        expected = read_shop(source, keys)
    command = ["redis-cli", "--cluster", "import", cluster.get_seeds()[0]]
    command += ["--cluster-from", standalone_valkey, "--cluster-copy", "--cluster-replace"]
    start_time = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    max_shift_ms = 1000 * (time.monotonic() - start_time)
    for key, (content, deadline) in read_shop(cluster.create_client(), keys).items():
        assert content == expected[key][0], key
        assert abs(deadline - expected[key][1]) <= max_shift_ms, key


@pytest.mark.parametrize("field_count", [3, 25_000])
def test_field_deadlines_are_copied_in_both_directions(cluster, standalone_valkey, field_count):
    fields = [part for index in range(field_count) for part in (f"token{index}", "user")]
    request = ("HPEXPIRETIME", "expiring", "FIELDS", 2, "token1", "token2")
    with Connection(standalone_valkey) as source:
        source.execute_command("HSET", "expiring", *fields)
        source.execute_command("HEXPIRE", "expiring", 3600, "FIELDS", 1, "token2")
        expected = source.execute_command(*request)
        assert copy_keys(standalone_valkey, cluster.get_seeds()[0]).returncode == 0
        assert cluster.create_client().execute_command(*request) == expected

        source.execute_command("FLUSHALL")
        assert copy_keys(cluster.get_seeds()[0], standalone_valkey).returncode == 0
        assert source.execute_command("HLEN", "expiring") == field_count
        assert source.execute_command(*request) == expected


def test_keys_of_another_database_are_reported_until_one_is_selected(cluster, standalone_valkey):
    with Connection(standalone_valkey) as source:
        source.execute_pipeline([("SET", "cart", 1), ("SELECT", 3), ("SET", "session", 2)])
    seed = cluster.get_seeds()[0]
    result = copy_keys(standalone_valkey, seed)
    assert (result.returncode, result.stdout) == (1, "copied 1 keys; 1 failed\n")
    assert "db3" in result.stderr
    assert copy_keys(f"{standalone_valkey}/0", seed).returncode == 0
    assert copy_keys(f"{standalone_valkey}/3", seed, "--merge").returncode == 0
    assert cluster.create_client().execute_command("GET", "session") == b"2"


def test_other_databases_of_every_primary_are_reported(cluster, tmp_path):
    with ExitStack() as resources:
        bus_ports = resources.enter_context(reserve_ports(2))
        addresses = []
        for bus_port in bus_ports:
            flags = f"--cluster-enabled yes --cluster-databases 2 --cluster-port {bus_port}".split()
            (directory := tmp_path / str(bus_port)).mkdir()
            addresses.append(resources.enter_context(run_valkey(directory, *flags)))
        first, second = (resources.enter_context(Connection(address)) for address in addresses)
        first.execute_command("CLUSTER", "ADDSLOTS", 0)
        second.execute_command("CLUSTER", "ADDSLOTSRANGE", 1, 16383)
        first.execute_command("CLUSTER", "MEET", *addresses[1].split(":"), bus_ports[1])
        wait_until(
            lambda: all(
                b"state:ok" in server.execute_command("CLUSTER", "INFO")
                for server in (first, second)
            ),
            "both servers serve",
        )
        second.execute_pipeline([("SELECT", 1), ("SET", "session", 2)])
        result = copy_keys(addresses[0], cluster.get_seeds()[0])
    assert (result.returncode, result.stdout) == (1, "copied 0 keys; 1 failed\n")
    assert "db1" in result.stderr


@pytest.mark.parametrize("has_executed", [True, False])
def test_large_collection_is_copied_if_the_reply_to_its_rename_is_lost(
    cluster, standalone_valkey, has_executed
):
    run_copy = runpy.run_path(str(REPOSITORY_ROOT / "tools/copy-keys"))["copy_keys"]
    execute_all = run_copy.__globals__["execute_all"]
    pending_errors = [run_copy.__globals__["redis"].ConnectionError()]

    def execute_and_lose_reply(client, commands, *, is_transaction=False):
        if is_transaction and commands[-1][0] == "RENAME" and pending_errors:
            deletion = [("DEL", commands[-1][1])]
            execute_all(client, commands if has_executed else deletion, is_transaction=True)
            raise pending_errors.pop()
        return execute_all(client, commands, is_transaction=is_transaction)

    run_copy.__globals__["execute_all"] = execute_and_lose_reply
    target = cluster.connect_to_primary("tokens")
    target.execute_command("SADD", "tokens", *range(25_000, 50_000))
    with Connection(standalone_valkey) as source:
        source.execute_command("SADD", "tokens", *range(25_000))
    assert run_copy(f"redis://{standalone_valkey}", f"redis://{cluster.get_seeds()[0]}") == 0
    assert sorted(map(int, target.execute_command("SMEMBERS", "tokens"))) == [*range(25_000)]
    assert target.execute_command("KEYS", "copy-keys:*") == []


def test_large_collection_is_copied_through_a_failover_of_the_target(cluster, standalone_valkey):
    run_copy = runpy.run_path(str(REPOSITORY_ROOT / "tools/copy-keys"))["copy_keys"]
    execute_all = run_copy.__globals__["execute_all"]
    pending_shards = [cluster.find_shard(compute_slot("tokens"))]

    def execute_after_failover(client, commands, *, is_transaction=False):
        if is_transaction and pending_shards:
            shard_id = pending_shards.pop()
            node = cluster.get_copies(shard_id, "replica")[0]["node"]
            cluster.run_admin_command("failover", "--shard", shard_id, "--to-node", node, "--wait")
        return execute_all(client, commands, is_transaction=is_transaction)

    run_copy.__globals__["execute_all"] = execute_after_failover
    with Connection(standalone_valkey) as source:
        source.execute_command("SADD", "tokens", *range(25_000))
    assert run_copy(f"redis://{standalone_valkey}", f"redis://{cluster.get_seeds()[0]}") == 0
    assert cluster.create_client().execute_command("SCARD", "tokens") == 25_000


@pytest.mark.parametrize("does_slot_return", [False, True])
def test_copy_fails_if_a_slot_is_away_when_the_scan_passes_it(
    start_cluster, standalone_valkey, does_slot_return
):
    cluster = start_cluster(shard_count=3)
    # The neighbours of these slots stay on shard 0, so no range boundary changes later.
    tags = sorted((f"{{{index}}}" for index in range(100)), key=compute_slot)[:3]
    client = cluster.create_client()
    for tag, key_count in zip(tags, [3000, 1, 3000], strict=True):
        cluster.migrate_slots(compute_slot(tag), 1)
        pairs = ((f"{tag}{index}", 1) for index in range(key_count))
        client.execute_command("MSET", *(part for pair in pairs for part in pair))
    run_copy = runpy.run_path(str(REPOSITORY_ROOT / "tools/copy-keys"))["copy_keys"]
    copy_page = run_copy.__globals__["copy_page"]
    moves = {tags[0]: 2, tags[2]: 1} if does_slot_return else {tags[0]: 2}

    def copy_page_and_migrate(server, target, keys):
        if shard_id := moves.pop(keys[-1].decode().rstrip("0123456789"), None):
            cluster.migrate_slots(compute_slot(tags[1]), shard_id)
        return copy_page(server, target, keys)

    run_copy.__globals__["copy_page"] = copy_page_and_migrate
    with pytest.raises(ValueError, match="slots of the source have moved"):
        run_copy(f"redis://{cluster.get_seeds()[0]}", f"redis://{standalone_valkey}")
    result = copy_keys(cluster.get_seeds()[0], standalone_valkey)
    assert (result.returncode, result.stdout) == (0, "copied 6001 keys; 0 failed\n")


def test_copy_to_the_source_itself_is_refused(cluster, standalone_valkey):
    client = cluster.create_client()
    client.execute_command("SADD", "tokens", *range(25_000))
    for source, target in (cluster.get_seeds()[:2], [standalone_valkey] * 2):
        result = copy_keys(source, target)
        assert client.execute_command("SCARD", "tokens") == 25_000
        assert result.returncode == 2
        assert "the same server or cluster" in result.stderr
    assert copy_keys(f"{standalone_valkey}/1", standalone_valkey).returncode == 0


def test_large_collections_move_between_two_clusters(start_cluster):
    source, target = start_cluster(shard_count=2), start_cluster(shard_count=2)
    keys = ["plain", "{tag}key", "open{brace", "{}empty}"]
    for key in keys:
        source.create_client().execute_command("SADD", key, *range(20_001))
    result = copy_keys(source.get_seeds()[0], target.get_seeds()[0])
    assert result.returncode == 0, result.stderr
    client = target.create_client()
    for key in keys:
        assert client.execute_command("SCARD", key) == 20_001
        assert client.execute_command("TTL", key) == -1


@pytest.mark.parametrize("fault", ["interrupt", "read_error", "source_expiry", "temporary_expiry"])
def test_incomplete_copy_leaves_the_target_key_unchanged(cluster, standalone_valkey, fault):
    run_copy = runpy.run_path(str(REPOSITORY_ROOT / "tools/copy-keys"))["copy_keys"]
    scan_pages = run_copy.__globals__["scan_pages"]
    target = cluster.connect_to_primary("tokens")
    target.execute_command("SET", "tokens", "earlier value")

    def scan_pages_with_fault(server, *command):
        for index, page in enumerate(scan_pages(server, *command)):
            if index == 2:
                (temporary_key,) = target.execute_command("KEYS", "copy-keys:*")
                assert target.execute_command("TTL", temporary_key) > 0
                if fault == "source_expiry":
                    server.execute_command("PEXPIREAT", "tokens", 1)
                elif fault == "temporary_expiry":
                    target.execute_command("PEXPIREAT", temporary_key, 1)
                else:
                    raise KeyboardInterrupt if fault == "interrupt" else ValueError("data loss")
            yield page

    run_copy.__globals__["scan_pages"] = scan_pages_with_fault
    with Connection(standalone_valkey) as source:
        source.execute_command("SADD", "tokens", *range(25_000))
    urls = f"redis://{standalone_valkey}", f"redis://{cluster.get_seeds()[0]}"
    if fault == "interrupt":
        with pytest.raises(KeyboardInterrupt):
            run_copy(*urls)
    elif fault == "source_expiry":
        with pytest.raises(ValueError, match="keys that the source lacks, such as b'tokens'"):
            run_copy(*urls)
    else:
        assert run_copy(*urls) == 1
    assert target.execute_command("GET", "tokens") == b"earlier value"
    assert target.execute_command("KEYS", "copy-keys:*") == []


def copy_with_action(source, target, action):
    """Calls `action` once, after the first page was copied."""
    run_copy = runpy.run_path(str(REPOSITORY_ROOT / "tools/copy-keys"))["copy_keys"]
    copy_page = run_copy.__globals__["copy_page"]
    pending_actions = [action]

    def copy_page_and_act(*arguments):
        failures = copy_page(*arguments)
        if pending_actions:
            pending_actions.pop()()
        return failures

    run_copy.__globals__["copy_page"] = copy_page_and_act
    return run_copy(f"redis://{source}", f"redis://{target}")


@pytest.mark.parametrize("source_kind", ["standalone", "valkey_cluster", "pinkv"])
def test_copy_fails_if_the_source_is_written_meanwhile(
    cluster, standalone_valkey, valkey_address, source_kind
):
    source, target = {
        "standalone": (standalone_valkey, cluster.get_seeds()[0]),
        "valkey_cluster": (valkey_address, cluster.get_seeds()[0]),
        "pinkv": (cluster.get_seeds()[0], standalone_valkey),
    }[source_kind]
    is_pinkv = source_kind == "pinkv"
    with cluster.connect_to_primary("cart") if is_pinkv else Connection(source) as connection:

        def copy_during(*commands):
            return copy_with_action(source, target, lambda: connection.execute_pipeline(commands))

        connection.execute_command("HSET", "cart", "sku", 1)
        for commands in (
            [("HINCRBY", "cart", "sku", 1)],
            [("MULTI",), ("HINCRBY", "cart", "sku", 1), ("EXEC",)],
            [("EVAL", "redis.call('HINCRBY', KEYS[1], 'sku', 1)", 1, "cart")],
            [("EXPIRE", "cart", 3600)],
        ):
            with pytest.raises(ValueError, match="the source was written during the copy"):
                copy_during(*commands)
        reads = [("HGETALL", "cart"), ("CLIENT", "ID"), ("EVAL_RO", "return 1", 1, "cart")]
        assert copy_during(*reads) == 0


def test_copy_fails_if_a_scanned_shard_of_the_source_fails_over(cluster, standalone_valkey):
    client = cluster.create_client()
    client.execute_command("SET", "cart", 1)

    def write_on_another_primary():
        cluster.run_admin_command("failover", "--shard", cluster.find_shard(compute_slot("cart")))
        client.execute_command("SET", "cart", 2)

    with pytest.raises(ValueError, match="slots of the source have moved"):
        copy_with_action(cluster.get_seeds()[0], standalone_valkey, write_on_another_primary)


def test_second_copy_refuses_keys_that_the_source_has_deleted(cluster, standalone_valkey):
    seed, client = cluster.get_seeds()[0], cluster.create_client()
    with Connection(standalone_valkey) as source:
        source.execute_pipeline([("SET", "cart", 1), ("SET", "session", 1, "EX", 3600)])
        for _ in range(2):
            assert copy_keys(standalone_valkey, seed).returncode == 0
        source.execute_pipeline([("SET", "cart", 2), ("DEL", "session")])
    result = copy_keys(standalone_valkey, seed)
    assert (result.returncode, result.stdout) == (2, "")
    assert "keys that the source lacks, such as b'session'" in result.stderr
    assert client.execute_command("GET", "cart") == b"1"

    cluster.run_admin_command("flush", "--yes")
    client.execute_command("SET", "copy-keys:{1}:abandoned", 1, "EX", 600)
    assert copy_keys(standalone_valkey, seed).returncode == 0
    assert client.execute_command("GET", "cart") == b"2"
    assert client.execute_command("GET", "session") is None


def test_bitmaps_and_hyperloglogs_stay_usable(cluster, standalone_valkey):
    reads = [("PFCOUNT", "sparse"), ("PFCOUNT", "dense"), ("BITPOS", "bitmap", 1)]
    with Connection(standalone_valkey) as source:
        source.execute_pipeline(
            [("PFADD", "sparse", "a"), ("PFADD", "dense", *range(5000)), ("SETBIT", "bitmap", 7, 1)]
        )
        expected = source.execute_pipeline(reads)
    assert copy_keys(standalone_valkey, cluster.get_seeds()[0]).returncode == 0
    client = cluster.create_client()
    assert [client.execute_command(*request) for request in reads] == expected


def test_type_without_commands_in_the_target_needs_a_flag(
    cluster, standalone_valkey, valkey_address
):
    seed, client = cluster.get_seeds()[0], cluster.create_client()
    with Connection(standalone_valkey) as source:
        source.execute_command("GEOADD", "visitors", 1, 2, "a")
    result = copy_keys(standalone_valkey, seed)
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)
    assert "uses geospatial indexes" in result.stderr
    assert not client.execute_command("EXISTS", "visitors")
    assert copy_keys(standalone_valkey, valkey_address).returncode == 0
    assert copy_keys(standalone_valkey, seed, "--allow-unusable-types").returncode == 0
    assert client.execute_command("EXISTS", "visitors")
