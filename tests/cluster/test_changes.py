"""The lines of `pinkv changes`, its cursors and its errors."""

import base64
import json
import subprocess
import time
from datetime import UTC, datetime

import pytest

from harness import compute_slot, wait_until
from harness.process import run_process

DEADLINE = 10**13


@pytest.fixture
def location(cluster, tmp_path):
    flags = ("--url", f"file://{tmp_path}/archive")
    cluster.run_admin_command("archive", "start", "--wait", *flags)
    return flags


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


def read_until_key(build, key, *flags):
    def read_lines():
        lines = parse_lines(build.run_pinkv("changes", *flags).stdout)
        return any(line.get("key") == key for line in lines) and lines

    return wait_until(read_lines, f"the feed has {key}", interval=0.5)


def summarize_changes(lines):
    names = ("key", "type", "operation", "result", "deadline")
    return [tuple(line[name] for name in names) for line in lines if "key" in line]


def test_lines_describe_each_type(build, cluster, location):
    binary = b"{t}\xff\0\n"
    encoded = {"base64": base64.b64encode(binary).decode()}
    numbers = [str(number) for number in range(200)]
    with cluster.connect_to_primary("{t}") as connection:
        connection.execute_command("RPUSH", "{t}list", *numbers)
        connection.execute_command("SADD", "{t}set", *numbers)
        connection.execute_command("SET", "{t}short", 1, "PX", 1)
        lines = read_until_key(build, "{t}short", *location)
        [expiry] = wait_until(
            lambda: [
                line for line in read_until_key(build, "{t}short", *location) if "expired" in line
            ],
            "the key has expired",
        )
        assert (expiry["key"], expiry["operation"]) == ("{t}short", "delete")
        assert summarize_changes(lines)[:2] == [
            ("{t}list", "list", "create", None, None),
            ("{t}list", "list", "push_tail", numbers, None),
        ]
        cursor = read_until_key(build, "{t}short", *location)[-1]["cursor"]
        connection.execute_pipeline(
            [
                ("SET", binary, binary, "PXAT", DEADLINE),
                ("SET", "{t}text", 'é"\\\t'),
                ("PERSIST", binary),
                ("HSETEX", "{t}hash", "PXAT", DEADLINE, "FIELDS", 1, "field", binary),
                ("ZADD", "{t}zset", "-inf", "low", 1.5, "high"),
                ("LPOP", "{t}list", 30),
                ("PEXPIREAT", "{t}set", DEADLINE),
                ("SREM", "{t}set", 1, 2),
                ("RENAME", "{t}set", "{t}other"),
                ("XADD", "{t}stream", "1-1", "field", "value"),
                ("XGROUP", "CREATE", "{t}stream", "group", 0),
                ("DEL", "{t}list"),
                ("SET", "{t}end", ""),
            ]
        )
    lines = read_until_key(build, "{t}end", *location, "--cursor", cursor)
    field = {"field": "field", "value": encoded, "deadline": DEADLINE}
    scores = [{"member": "low", "score": "-inf"}, {"member": "high", "score": 1.5}]
    entry = {"id": "1-1", "fields": [{"field": "field", "value": "value"}]}
    counters = {"id": "1-1", "max_deleted_id": "0-0", "entries_added": 1}
    group = {"group": "group", "id": "0-0", "entries_read": None}
    assert summarize_changes(lines) == [
        (encoded, "string", "set", encoded, DEADLINE),
        ("{t}text", "string", "set", 'é"\\\t', None),
        (encoded, "string", "set_deadline", None, None),
        ("{t}hash", "hash", "set", [field], None),
        ("{t}zset", "zset", "set", scores, None),
        ("{t}list", "list", "pop_head", {"count": 30}, None),
        ("{t}set", "set", "set_deadline", None, DEADLINE),
        ("{t}set", "set", "remove_members", ["1", "2"], DEADLINE),
        ("{t}other", "set", "rename", {"from": "{t}set"}, DEADLINE),
        ("{t}stream", "stream", "create", None, None),
        ("{t}stream", "stream", "add_entry", entry, None),
        ("{t}stream", "stream", "set_last_id", counters, None),
        ("{t}stream", "stream", "create_group", group, None),
        ("{t}stream", "stream", "set_last_id", counters, None),
        ("{t}list", "list", "delete", None, None),
        ("{t}end", "string", "set", "", None),
    ]
    changes = [line for line in lines if "key" in line]
    assert len({change["id"] for change in changes}) == len(changes)
    assert {change["slot"] for change in changes} == {compute_slot("t")}

    matched = build.run_pinkv("changes", *location, "--cursor", cursor, "--match", "*}s?t").stdout
    assert [change[2] for change in summarize_changes(parse_lines(matched))] == [
        *("set_deadline", "remove_members", "rename")
    ]
    other_slots = build.run_pinkv("changes", *location, "--slots", "0-5").stdout
    assert not summarize_changes(parse_lines(other_slots))


def test_cursor_file_resumes_through_a_migration_and_a_failover(build, cluster, location, tmp_path):
    slot = compute_slot("counter")
    command = (build.pinkv, "changes", *location, "--follow", "--cursor-file", tmp_path / "cursor")
    faults = [
        lambda: cluster.migrate_slots(slot, 1 - cluster.find_shard(slot)),
        lambda: cluster.restart_node(cluster.get_primary(cluster.find_shard(slot))["node"]),
        lambda: cluster.migrate_slots(slot, 1 - cluster.find_shard(slot)),
    ]
    next_value = 1
    for index, inject_fault in enumerate(faults):
        for step in (inject_fault, cluster.wait_until_healthy):
            with cluster.create_client() as client:
                last_value = [client.execute_command("INCR", "counter") for _ in range(50)][-1]
            step()
        output = tmp_path / f"output{index}"

        def has_saved_all(output=output, last_value=last_value):
            lines = parse_lines(output.read_text())
            has_value = any(line.get("result") == str(last_value) for line in lines)
            return (
                has_value and lines[-1].get("cursor") == (tmp_path / "cursor").read_text().strip()
            )

        with run_process(command, output):
            wait_until(has_saved_all, "the feed has saved a cursor after the last write")
        values = [int(change[3]) for change in summarize_changes(parse_lines(output.read_text()))]
        assert values == list(range(next_value, last_value + 1))
        next_value = last_value + 1


def test_cursor_file_passes_no_line_that_the_consumer_has_not_processed(
    build, cluster, location, tmp_path
):
    flags = (*location, "--cursor-file", tmp_path / "cursor")
    keys = [f"{{order}}{index}" for index in range(20)]
    with cluster.create_client() as client:
        for key in keys:
            client.execute_command("SET", key, "paid")
    read_until_key(build, keys[-1], *location)
    command = (build.pinkv, "changes", *flags, "--follow")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
        # The first read of a change moves the others into the consumer's buffer.
        while "key" not in json.loads(reader.stdout.readline()):
            pass
        time.sleep(2)
        reader.kill()
    lines = parse_lines(build.run_pinkv("changes", *flags).stdout)
    assert sorted(change[0] for change in summarize_changes(lines)) == sorted(keys)
    assert not summarize_changes(parse_lines(build.run_pinkv("changes", *flags).stdout))


def test_flush_has_the_same_ids_however_the_slots_are_grouped(build, cluster, location):
    cluster.run_admin_command("flush", "--yes")

    def read_flushes(slots):
        lines = parse_lines(build.run_pinkv("changes", *location, "--slots", slots).stdout)
        return {line["id"]: line["slots"] for line in lines if line["operation"] == "flush"}

    flushes = wait_until(lambda: read_flushes("0-3"), "the feed has the flush", interval=0.5)
    assert sorted(flushes.values()) == [[[slot, slot]] for slot in range(4)]
    assert flushes == read_flushes("0") | read_flushes("1-3")


def test_gap_and_foreign_cursors_are_errors(build, cluster, location, tmp_path):
    def get_error(*flags):
        result = build.run_pinkv("changes", *flags, check=False)
        assert result.returncode != 0
        return result.stderr

    cursor = parse_lines(build.run_pinkv("changes", *location, "--from", "latest").stdout)[-1][
        "cursor"
    ]
    assert "truncated or damaged" in get_error(*location, "--cursor", cursor[:-8])
    assert "earliest restorable time" in get_error(*location, "--from", "2001-01-01T00:00:00Z")
    with cluster.create_client() as client:
        client.execute_command("SET", "key", 1)
        cluster.run_admin_command("archive", "stop")
        time.sleep(1)
        client.execute_command("DEL", "key")
        cluster.run_admin_command("archive", "start", "--wait", *location)
        restart_time = datetime.now(UTC).isoformat()
        time.sleep(1)
        client.execute_command("SET", "later", 1)
    assert "the archive has a gap" in get_error(*location, "--cursor", cursor, "--follow")
    wait_until(
        lambda: (
            '"later"'
            in build.run_pinkv("changes", *location, "--from", restart_time, check=False).stdout
        ),
        "the feed has the write after the gap",
        interval=0.5,
    )

    cluster.run_admin_command("archive", "stop")
    other = ("--url", f"file://{tmp_path}/other")
    cluster.run_admin_command("archive", "start", "--wait", *other)
    assert "another archive" in get_error(*other, "--cursor", cursor)
    backups = ("--url", f"file://{tmp_path}/backups")
    cluster.run_admin_command("backup", *backups)
    assert "holds only backups" in get_error(*backups)
