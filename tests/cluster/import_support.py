"""Fixtures and data for the tests of `pinkv import`."""

import itertools
import os
import random
import time
from contextlib import ExitStack

import pytest

from harness import ReplyError, wait_until
from harness.importer import get_import_status, run_importer
from harness.valkey import run_valkey_server
from key_states import assert_equal_keys, make_dict, read_pinkv_keys, read_valkey_keys

DEADLINE = round(1000 * time.time()) + 86_400_000


@pytest.fixture
def start_source(tmp_path):
    """Starts a single server. `version` selects Redis, from the variable REDIS_`version`_SERVER."""
    numbers = itertools.count()
    with ExitStack() as servers:

        def start(*flags, version=None, **options):
            if version:
                options["program"] = os.environ.get(f"REDIS_{version}_SERVER") or pytest.skip(
                    f"REDIS_{version}_SERVER is not set"
                )
            directory = tmp_path / f"source{next(numbers)}"
            return servers.enter_context(run_valkey_server(directory, *flags, **options))

        yield start


@pytest.fixture
def source(start_source):
    return start_source()


@pytest.fixture
def start_importer(tmp_path):
    """Takes a cluster, a server or a URL, and flags."""
    numbers = itertools.count()
    with ExitStack() as importers:
        started = []

        def start(cluster, source, *flags):
            url = source if isinstance(source, str) else f"redis://{source.address}"
            log_path = tmp_path / f"importer{next(numbers)}.log"
            context = run_importer(cluster, log_path, "--from", url, *flags)
            started.append(importers.enter_context(context))
            return started[-1]

        yield start
        for importer in started:
            print(f"--- importer\n{importer.read_log()[-5000:]}")


def execute_commands(server, commands):
    with server.connect() as connection:
        for reply in connection.execute_pipeline(commands):
            if isinstance(reply, ReplyError):
                raise reply


def read_info(server, section):
    lines = server.execute_command("INFO", section).decode().splitlines()
    return make_dict([part for line in lines if ":" in line for part in line.split(":", 1)])


def count_snapshots(server):
    return int(read_info(server, "stats")["sync_full"])


def wait_until_applied(cluster, server):
    """Waits until the import has everything that the single `server` has now."""
    offset = int(read_info(server, "replication")["master_repl_offset"])

    def is_applied():
        status = get_import_status(cluster)
        return status["state"] == "following" and status["shards"][0]["offset"] >= offset

    wait_until(is_applied, f"offset {offset} is applied")


def finish_and_compare(cluster, importers, servers, *flags):
    cluster.run_admin_command("import", "finish", *flags)
    for importer in importers:
        assert importer.wait_for_exit() == 0, importer.read_log()
    assert get_import_status(cluster)["state"] == "finished"
    expected = read_valkey_keys(servers)
    assert expected
    assert_equal_keys(read_pinkv_keys(cluster), expected)


def read_error(importer):
    """Waits until the importer has failed, and returns its message."""
    assert importer.wait_for_exit() == 1, importer.read_log()
    return importer.read_log().partition("pinkv: error: ")[2]


def list_shop_commands(prefix, large_count=25_000, has_field_ttls=True):
    """Creates every type in each of its encodings. All keys start with `prefix`."""
    generator = random.Random(prefix)
    commands = []
    for index in range(300):
        items = [part for item in range(1 + index % 40) for part in (f"sku{item}", item)]
        session = b"user=%d;" % index * (index % 50) + generator.randbytes(9)
        commands += [
            ("HSET", f"{prefix}cart:{index}", *items),
            ("SET", f"{prefix}session:{index}", session),
            ("PEXPIREAT", f"{prefix}session:{index}", DEADLINE + index),
            ("SADD", f"{prefix}seen:{index}", *(items if index % 2 else items[1::2])),
            ("INCRBY", f"{prefix}counter:{index}", (-7) ** (index % 22)),
        ]
    members = [generator.randbytes(12) for _ in range(large_count)]
    scores = [repr(generator.uniform(-1e9, 1e9)) for _ in members]
    commands += [
        ("SET", prefix.encode() + b"\x00\xff\r\n", b""),
        ("SET", f"{prefix}page", generator.randbytes(300_000)),
        ("SETBIT", f"{prefix}bitmap", 70_000, 1),
        ("ZADD", f"{prefix}friends", "-inf", "a", "0.1", "b", "5e-324", "c"),
        ("ZADD", f"{prefix}leaderboard", *itertools.chain(*zip(scores, members, strict=True))),
        ("HSET", f"{prefix}stock", *itertools.chain(*zip(members, scores, strict=True))),
        ("SADD", f"{prefix}tokens", *members),
        ("RPUSH", f"{prefix}queue", "job", "1", "job", generator.randbytes(20_000)),
        ("RPUSH", f"{prefix}history", *(generator.randrange(100) for _ in members)),
        *(("PEXPIREAT", prefix + key, DEADLINE) for key in ("leaderboard", "cart:7", "history")),
    ]
    if has_field_ttls:
        commands += [
            ("HPEXPIREAT", f"{prefix}cart:5", DEADLINE, "FIELDS", 2, "sku1", "sku3"),
            ("HPEXPIREAT", f"{prefix}stock", DEADLINE + 1, "FIELDS", 2, members[0], members[-1]),
        ]
    events = f"{prefix}events"
    return [
        *commands,
        *(("XADD", events, f"{1 + n // 3}-{n % 3}", f"f{n % 7 // 6}", n) for n in range(900)),
        ("XGROUP", "CREATE", events, "g", 0),
        ("XGROUP", "CREATE", events, "unread", "$"),
        ("XGROUP", "CREATECONSUMER", events, "g", "idle"),
        ("XREADGROUP", "GROUP", "g", "a", "COUNT", 30, "STREAMS", events, ">"),
        ("XCLAIM", events, "g", "b", 0, "2-1", "IDLE", 7_300_000),
        ("XDEL", events, "300-0", "3-0"),  # The second stays pending, as do the trimmed ones.
        ("XTRIM", events, "MINID", "2-0"),
        ("PEXPIREAT", events, DEADLINE),
        ("XGROUP", "CREATE", f"{prefix}empty", "g", "$", "MKSTREAM"),
    ]
