"""Each rule of the history checker accepts a valid history and rejects a violating one."""

import itertools
import json
import random
from contextlib import closing

import pytest
from fault_run import run_checked_load

from harness import compute_slot
from history import expiry, scan, ttl
from history.backup import BackupReadWriter
from history.checker import check_history
from history.clock_faults import ClockFault
from history.feed_check import check_feed
from history.operation import (
    ACKNOWLEDGED,
    FAILED,
    REFUSED,
    UNKNOWN,
    HistoryWriter,
    Operation,
    load_operations,
)
from history.ownership_check import check_ownership
from history.register_check import check_register
from history.sequence_check import check_sequence
from history.version_check import check_leaderboard, check_structures, check_transactions


def make_write(start, argument, result=None, outcome=ACKNOWLEDGED, end=None, key="a"):
    return Operation("write", key, argument, result, outcome, start, end or start + 1)


def make_read(start, result, argument=None, key="a", shard_id=0):
    return Operation("read", key, argument, result, ACKNOWLEDGED, start, start + 1, shard_id)


def make_receipt(name, version):
    return Operation("receipt", "a", name, version, ACKNOWLEDGED, 100, 101)


def get_rules(violations):
    return " ".join(sorted({violation.rule for violation in violations}))


WRITE_X = make_write(0, "x")
UNKNOWN_X = make_write(0, "x", outcome=UNKNOWN)


@pytest.mark.parametrize(
    ("expected_rules", "operations"),
    [
        ("", [WRITE_X, make_write(2, "y", "x"), make_read(3, "x"), make_read(4, "y")]),
        ("", [UNKNOWN_X, make_write(2, "y"), make_read(4, "y"), make_read(6, "x")]),
        ("stale-read", [WRITE_X, make_read(2, None)]),
        ("backward-read", [make_write(0, "x", end=9), make_read(2, "x"), make_read(4, None)]),
        ("backward-read", [UNKNOWN_X, make_read(2, "x"), make_read(4, None)]),
        ("lost-write", [WRITE_X, make_write(2, "y")]),
        ("refused-write", [make_write(0, "x", outcome=REFUSED), make_read(2, "x")]),
        ("unwritten-value", [WRITE_X, make_read(2, "z")]),
        ("linearizability", [make_read(0, "x"), make_write(2, "x", outcome=UNKNOWN)]),
        ("linearizability", [make_write(0, "x", "y"), make_write(2, "y")]),
        ("linearizability", [make_write(0, "x", "x")]),
    ],
)
def test_register_rules(expected_rules, operations):
    assert get_rules(check_register(operations)) == expected_rules


def search_linearization(operations, value=None):
    if all(operation.outcome != ACKNOWLEDGED for operation in operations):
        return True
    deadline = min(operation.latest_effect_ns for operation in operations)
    return any(
        search_linearization(
            operations[:index] + operations[index + 1 :],
            operation.argument if operation.kind == "write" else value,
        )
        for index, operation in enumerate(operations)
        if operation.start_ns <= deadline
        and (operation.outcome == UNKNOWN or operation.result == value)
    )


def test_register_check_agrees_with_exhaustive_search():
    generator = random.Random(1)
    verdicts = []
    for _ in range(20_000):
        values = [None]
        operations = []
        for index in range(7):
            start, end = 10 + index - generator.randrange(3), 10 + index + generator.randrange(3)
            result = generator.choice(values) if generator.random() < 0.25 else values[-1]
            if generator.random() < 0.5:
                operations.append(make_read(start, result)._replace(end_ns=end))
            else:
                values.append(str(index))
                outcome = generator.choice((ACKNOWLEDGED, UNKNOWN))
                operations.append(make_write(start, values[-1], result, outcome, end))
        generator.shuffle(operations)
        verdicts.append(search_linearization(operations))
        assert verdicts[-1] == (not get_rules(check_register(operations))), operations
    assert min(verdicts.count(True), verdicts.count(False)) > 2000


ADD_MEMBERS = make_write(0, ["r1", [["ZADD", 5, "p", 5, "q", 1, "r"]]], [1, 3, 1])
INCREMENT = ["r1", [["ZINCRBY", 9, "r"]]]
UNKNOWN_INCREMENT = make_write(2, INCREMENT, outcome=UNKNOWN)
RANK = [["ZREVRANK", "r"]]
TOP_TWO = [["ZREVRANGE", 0, 1, "WITHSCORES"]]


@pytest.mark.parametrize(
    ("expected_rules", "operations"),
    [
        ("", [make_read(2, ["1", ["q", "5", "p", "5"]], TOP_TWO)]),
        ("", [UNKNOWN_INCREMENT, make_read(4, ["2", 0], RANK), make_receipt("r1", "2")]),
        ("", [UNKNOWN_INCREMENT, make_read(4, ["1", 2], RANK), make_receipt("r1", "1")]),
        ("leaderboard-content", [make_read(2, ["1", ["p", "5", "q", "5"]], TOP_TWO)]),
        ("leaderboard-content", [make_read(2, ["1", 1], RANK)]),
        ("leaderboard-content", [make_write(2, INCREMENT, [2, "9", 1])]),
        ("lost-write", [make_write(2, INCREMENT, [1, "9", 1])]),
        ("lost-write", [UNKNOWN_INCREMENT, make_receipt("r1", None)]),
        ("stale-read", [make_write(2, INCREMENT, [2, "10", 1]), make_read(4, ["1", 2], RANK)]),
        ("refused-write", [make_write(2, INCREMENT, None, REFUSED), make_read(4, ["2", 0], RANK)]),
        ("incomplete-history", [UNKNOWN_INCREMENT]),
    ],
)
def test_leaderboard_rules(expected_rules, operations):
    assert get_rules(check_leaderboard([ADD_MEMBERS, *operations])) == expected_rules


@pytest.mark.parametrize(
    ("expected_rules", "result_b", "result_a"),
    [
        ("", "1", "1"),
        ("", None, "2"),
        ("prefix-order", "1", None),
        ("prefix-order", "2", "1"),
        ("refused-write", "2", "3"),
        ("unwritten-value", "2", "4"),
    ],
)
def test_sequence_rules(expected_rules, result_b, result_a):
    """All operations overlap, so each key by itself is linearizable."""
    writes = [make_write(0, n, end=9, key=key) for n, key in itertools.product((1, 2), "ab")]
    writes.append(make_write(0, 3, outcome=REFUSED))
    reads = [make_read(2, result_b, "pipeline", "b"), make_read(2, result_a, "pipeline", "a")]
    assert get_rules(check_sequence(writes + reads)) == expected_rules


def test_sequence_read_must_not_go_backward_across_pipelines():
    operations = [make_write(0, 1, end=9), make_read(2, "1", "p1"), make_read(4, None, "p2")]
    assert get_rules(check_sequence(operations)) == "backward-read"


@pytest.mark.parametrize(
    ("expected_rules", "shard_ids", "migration_start", "migrated_key"),
    [
        ("", [0, 0, 1, 1], 10, "a"),
        ("two-owners", [0, 1, 0, 1], 10, "a"),
        ("two-owners", [0, 2], 10, "a"),
        ("two-owners", [0, 1], 0, "a"),
        ("two-owners", [0, 1], 20, "a"),
        ("two-owners", [0, 1], 10, "b"),
    ],
)
def test_ownership_rule(expected_rules, shard_ids, migration_start, migrated_key):
    slot = compute_slot(migrated_key)
    move = make_write(migration_start, [f"{slot}-{slot}", 1], end=migration_start + 9)
    answers = [make_read(10 + 2 * n, None, shard_id=shard) for n, shard in enumerate(shard_ids)]
    assert get_rules(check_ownership(answers, [move._replace(kind="migrate")])) == expected_rules


def test_refused_migration_explains_no_change_of_owner():
    move = make_write(0, ["0-16383", 1], outcome=REFUSED)._replace(kind="migrate")
    answers = [make_read(2, None, shard_id=0), make_read(4, None, shard_id=1)]
    assert get_rules(check_ownership(answers, [move])) == "two-owners"


EDITS = [["APPEND", ":s", ["ab", 2]], ["SETRANGE", ":s", 5, ["c", 1]], ["SADD", ":x", "m", "n"]]
MOVE_MEMBER = [["SMOVE", ":x", ":y", "m"]]
COUNT_MEMBERS = [["SCARD", ":x"], ["SCARD", ":y"]]
MOVE_WRITE = make_write(2, ["r1", MOVE_MEMBER, 1], [2, 1], end=9)


@pytest.mark.parametrize(
    ("expected_rules", "operations"),
    [
        ("", [make_read(2, ["1", "abab\0c"], [["GET", ":s"]])]),
        ("", [MOVE_WRITE, make_read(4, ["2", 1, 1], COUNT_MEMBERS)]),
        ("transaction-content", [make_read(2, ["1", "abab"], [["GET", ":s"]])]),
        ("transaction-content", [MOVE_WRITE, make_read(4, ["2", 1, 0], COUNT_MEMBERS)]),
        ("transaction-content", [MOVE_WRITE, make_read(4, ["1", 1, 1], COUNT_MEMBERS)]),
        ("watch", [make_write(2, ["r1", MOVE_MEMBER, 0], [2, 1])]),
    ],
)
def test_transaction_rules(expected_rules, operations):
    first_write = make_write(0, ["r1", EDITS, None], [1, 4, 6, 2])
    assert get_rules(check_transactions([first_write, *operations])) == expected_rules


@pytest.mark.parametrize(
    ("writes", "replies", "read", "valid_reply", "invalid_reply"),
    [
        ([["RPUSH", ":list0", "a", "b"]], [2], ["LRANGE", ":list0", 0, -1], ["a", "b"], ["b", "a"]),
        (
            [
                ["XADD", ":stream0", "1-*", "f", "v"],
                ["XREADGROUP", "GROUP", "g", "c", "COUNT", 4, "STREAMS", ":stream0", ">"],
            ],
            ["1-0", [["1-0", ["f", "v"]]]],
            ["XPENDING", ":stream0", "g"],
            [1, "1-0", "1-0", [["c", "1"]]],
            [0, None, None, None],
        ),
        ([["SETBIT", ":bitmap0", 9, 1]], [0], ["GET", ":bitmap0"], "\0@", "\0\0"),
        ([["PFADD", ":sketch0", "a", "b", "a"]], [1], ["PFCOUNT", ":sketch0"], 2, 1),
        (
            [["HSET", ":deadlines0", "f", "v"], ["HPEXPIREAT", ":deadlines0", 9, "FIELDS", 1, "f"]],
            [1, [1]],
            ["HPEXPIRETIME", ":deadlines0", "FIELDS", 1, "f"],
            [9],
            [-1],
        ),
    ],
)
def test_structure_rules(writes, replies, read, valid_reply, invalid_reply):
    write = make_write(0, ["r1", writes], [1, *replies])
    for reply, expected_rules in ((valid_reply, ""), (invalid_reply, "structure-content")):
        operations = [write, make_read(2, ["1", reply], [read])]
        assert get_rules(check_structures(operations)) == expected_rules


DEADLINE = 1000
EXTENDED_DEADLINE = DEADLINE + expiry.EXTENSION_MS


def make_expiry_operation(unix_ms, action, result, outcome=ACKNOWLEDGED):
    kind = "write" if action in ("create", "extend") else "read"
    argument = [action, unix_ms, unix_ms + 1]
    return Operation(kind, f"a:{DEADLINE}", argument, result, outcome, unix_ms, unix_ms + 1)


@pytest.mark.parametrize(
    ("expected_rules", "events"),
    [
        ("", [(1000, "GET", "value"), (1020, "GET", None)]),
        ("", [(9, "extend", None, UNKNOWN), (2000, "GET", "value")]),
        ("", [(9, "extend", None, UNKNOWN), (2000, "GET", None)]),
        ("late-expiry", [(1001, "GET", "value")]),
        ("late-expiry", [(1001, "create", DEADLINE)]),
        ("late-expiry", [(9, "extend", None, REFUSED), (2000, "GET", "value")]),
        ("early-expiry", [(998, "GET", None)]),
        ("early-expiry", [(9, "extend", EXTENDED_DEADLINE), (2000, "SCARD", 0)]),
        (
            "reverted-expiry",
            [(9, "extend", None, UNKNOWN), (1000, "PEXPIRETIME", -2), (1002, "GET", "value")],
        ),
        ("stale-read", [(9, "extend", EXTENDED_DEADLINE), (20, "PEXPIRETIME", DEADLINE)]),
        ("unwritten-value", [(9, "PEXPIRETIME", -1)]),
        ("unwritten-value", [(9, "SCARD", expiry.MEMBER_COUNT - 1)]),
    ],
)
def test_expiry_rules(expected_rules, events):
    operations = [make_expiry_operation(*event) for event in [(0, "create", DEADLINE), *events]]
    assert get_rules(expiry.check_expiry(operations, clock_tolerance_ms=0)) == expected_rules


@pytest.mark.parametrize(
    ("expected_rules", "fault"),
    [
        ("", ClockFault(0, 100, 1000)),
        ("early-expiry", ClockFault(0, 100, 500)),
        ("early-expiry", ClockFault(200, 300, 1000)),
    ],
)
def test_expiry_tolerates_only_overlapping_clock_faults(expected_rules, fault):
    operations = [
        make_expiry_operation(0, "create", DEADLINE),
        make_expiry_operation(50, "GET", None),
    ]
    assert get_rules(expiry.check_expiry(operations, 0, [fault])) == expected_rules


@pytest.mark.parametrize(
    ("expected_rules", "write_outcome", "reads", "faults"),
    [
        ("", ACKNOWLEDGED, [(5001, "value"), (5020, None)], []),
        ("", UNKNOWN, [(10, None), (9000, "value")], []),
        ("", ACKNOWLEDGED, [(4100, None)], [(2000, 2100, 1000)]),
        ("", ACKNOWLEDGED, [(9000, "value")], [(0, 100, 10_000)]),
        ("early-expiry", ACKNOWLEDGED, [(4998, None)], []),
        ("early-expiry", UNKNOWN, [(10, "value"), (20, None)], []),
        ("early-expiry", ACKNOWLEDGED, [(3000, None)], [(2000, 2100, 1000)]),
        ("early-expiry", ACKNOWLEDGED, [(10, None)], [(-200, -100, 10_000)]),
        ("late-expiry", ACKNOWLEDGED, [(5002, "value")], []),
        ("late-expiry", ACKNOWLEDGED, [(9000, "value")], [(2000, 2100, 10_000)]),
        ("reverted-expiry", ACKNOWLEDGED, [(10, None), (200, "value")], [(0, 100, 10_000)]),
        ("refused-write", REFUSED, [(10, "value")], []),
        ("unwritten-value", ACKNOWLEDGED, [(10, "other")], []),
    ],
)
def test_ttl_rules(expected_rules, write_outcome, reads, faults):
    operations = [Operation("write", "a", [5000, 0, 1], "OK", write_outcome, 0, 1)] + [
        Operation("read", "a", [None, start, start + 1], result, ACKNOWLEDGED, start, start + 1)
        for start, result in reads
    ]
    violations = ttl.check_ttls(operations, 0, [ClockFault(*fault) for fault in faults])
    assert get_rules(violations) == expected_rules


@pytest.mark.parametrize(
    ("expected_rules", "last_page"),
    [("", ["0", "1", "2"]), ("incomplete-scan", ["1"]), ("unwritten-value", ["0", "x"])],
)
def test_scan_rules(expected_rules, last_page):
    first_page = list(map(str, range(2, scan.MEMBER_COUNT, 2)))
    reads = [
        make_read(0, ["7", first_page], ["c0", "0"]),
        make_read(2, ["0", last_page], ["c0", "7"]),
    ]
    assert get_rules(scan.check_scans(reads)) == expected_rules


def write_register_history(writer, *operations):
    with closing(writer):
        for operation in operations:
            writer.append_operation("register-0", operation._replace(shard_id=0))


@pytest.mark.parametrize(
    ("expected_rules", "write", "final_value"),
    [
        ("", make_write(0, "x", "ConnectionError()", UNKNOWN), None),
        ("", make_write(0, "x", "TimeoutError()", UNKNOWN), "x"),
        ("refused-write", make_write(0, "x", "ConnectionError()", UNKNOWN), "x"),
        ("planned-disruption", make_write(0, "x", "TimeoutError()", UNKNOWN, 15 * 10**9), None),
        ("planned-disruption", make_write(0, "x", "CLUSTERDOWN", REFUSED), None),
    ],
)
def test_rules_for_planned_operations(expected_rules, write, final_value, tmp_path):
    write_register_history(HistoryWriter(tmp_path, "final"), write, make_write(2, "y", final_value))
    assert not check_history(tmp_path).violations
    assert get_rules(check_history(tmp_path, has_faults=False).violations) == expected_rules


@pytest.mark.parametrize(("expected_rules", "backup_start"), [("", 0), ("stale-read", 2)])
def test_backup_is_a_read_at_its_own_time(expected_rules, backup_start, tmp_path):
    write_register_history(HistoryWriter(tmp_path, "final"), WRITE_X)
    backup = make_write(backup_start, None)
    write_register_history(BackupReadWriter(tmp_path, "backup0", backup), make_read(100, None))
    assert get_rules(check_history(tmp_path).violations) == expected_rules


@pytest.mark.parametrize(
    ("expected_rules", "names", "versions"),
    [
        ("", "xyyz", "123"),
        ("", "yz", "3"),
        ("feed-content", "xz", "123"),
        ("feed-content", "xy", "123"),
        ("feed-content", "xyz", "13"),
        ("feed-content", "xyz", "12"),
    ],
)
def test_feed_rules(expected_rules, names, versions, tmp_path):
    with closing(HistoryWriter(tmp_path, "c0")) as writer:
        for write in (WRITE_X, make_write(2, "y", "x"), make_write(4, "z", "y")):
            writer.append_operation("register-0", write)
    with closing(HistoryWriter(tmp_path, "final")) as writer:
        writer.append_operation("register-0", make_read(6, "z"))
        writer.append_operation("structure-0", make_read(6, ["3"], key="b"))
    lines = [
        json.dumps({"operation": "set", "key": key, "id": value, "result": value})
        for key, values in (("a", names), ("b:version", versions))
        for value in values
    ]
    assert get_rules(check_feed(tmp_path, lines)) == expected_rules


def test_empty_or_unfinished_history_and_unexpected_error_are_violations(tmp_path):
    assert get_rules(check_history(tmp_path).violations) == "incomplete-history"
    with closing(HistoryWriter(tmp_path, "c0")) as writer:
        writer.append_operation("register-0", WRITE_X)
        writer.append_operation("register-0", make_write(2, "y", "WRONGTYPE", FAILED))
    assert get_rules(check_history(tmp_path).violations) == "incomplete-history unexpected-error"


def test_unrecorded_change_to_a_real_cluster_is_detected(cluster):
    def record_with_extra_member():
        with run_checked_load(cluster, move_kinds=()) as run:
            key = load_operations(run.recorder.directory / "leaderboard-0", "initial")[0].key
            cluster.create_client().execute_command("ZADD", key, 0, "unrecorded")

    with pytest.raises(AssertionError, match="leaderboard-content"):
        record_with_extra_member()
