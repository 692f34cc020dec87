"""Replicated commands whose result on the source differs from that of pinkv's own command."""

import itertools
import time

import pytest

from harness import wait_until
from import_support import (
    DEADLINE,
    count_snapshots,
    execute_commands,
    finish_and_compare,
    read_error,
)

pytestmark = pytest.mark.conda

LIBRARY = "#!lua name=shop\nredis.register_function('get_one', function() return 1 end)"


@pytest.mark.parametrize(("version", "pending_count"), [(6, 10), (7, 4)])
def test_claim_of_trimmed_entries_has_the_meaning_of_the_sources_version(
    cluster, start_source, start_importer, version, pending_count
):
    source = start_source(version=version)
    start_importer(cluster, source).wait_for_state()
    execute_commands(
        source,
        [
            *(("XADD", "jobs", f"{number}-0", "job", number) for number in range(1, 11)),
            ("XGROUP", "CREATE", "jobs", "workers", 0),
            ("XREADGROUP", "GROUP", "workers", "first", "STREAMS", "jobs", ">"),
            ("XTRIM", "jobs", "MAXLEN", 4),
            ("XCLAIM", "jobs", "workers", "second", 0, "1-0", "9-0"),
            ("XAUTOCLAIM", "jobs", "workers", "third", 0, "2-0", "JUSTID"),
        ],
    )
    cluster.run_admin_command("import", "finish")
    expected = source.execute_command("XPENDING", "jobs", "workers")
    assert expected[0] == pending_count
    assert cluster.create_client().execute_command("XPENDING", "jobs", "workers") == expected


@pytest.mark.parametrize("version", [None, 8])
def test_unusual_commands_with_a_defined_result_are_followed(
    cluster, start_source, start_importer, version
):
    source = start_source(version=version)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    execute_commands(
        source,
        [
            *(
                (
                    "BITFIELD",
                    f"bits:{width}:{step}",
                    "OVERFLOW",
                    "SAT",
                    "SET",
                    width,
                    0,
                    step - 2**63,
                )
                for width in ("i1", "i8", "i63", "i64", "u8")
                for step in (0, 1, 127, 128, 2**62 - 1, 2**62)
            ),
            ("HSET", "{cart}a", "sku", 1, "coupon", 2),
            ("HPEXPIREAT", "{cart}a", DEADLINE, "FIELDS", 1, "coupon"),
            ("COPY", "{cart}a", "{cart}b", "DB", 0),
            ("ZADD", "ascending", 1, "a", 2, "b", 3, "c"),
            ("ZREMRANGEBYLEX", "ascending", "[b", "(c"),
            ("ZADD", "{z}unordered", 1, "b", 2, "a"),
            ("ZRANGESTORE", "{z}all", "{z}unordered", "-", "+", "BYLEX"),
        ],
    )
    finish_and_compare(cluster, [importer], [source])
    assert count_snapshots(source) == 1


@pytest.mark.parametrize(
    ("command", "message"),
    [
        (("ZREMRANGEBYLEX", "{z}set", "[1", "[9"), "names do not ascend"),
        (("ZRANGESTORE", "{z}part", "{z}set", "[1", "[9", "BYLEX"), "names do not ascend"),
        (("ZRANGESTORE", "{z}part", "{z}set", 0, 999, "BYSCORE", "LIMIT", -2, 5), "negative LIMIT"),
    ],
)
def test_range_that_depends_on_the_encoding_needs_a_new_snapshot(
    cluster, source, start_importer, command, message
):
    source.execute_command("ZADD", "{z}set", *itertools.chain(*((n, n) for n in range(1, 300))))
    source.execute_command("SET", "{z}part", 1)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    assert source.execute_command(*command) > 0
    assert message in read_error(importer)
    importer.restart_importer()
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [source])


def test_copy_that_omits_an_expired_field_needs_a_new_snapshot(
    cluster, start_source, start_importer
):
    source = start_source("--enable-debug-command", "yes")
    source.execute_command("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    importer = start_importer(cluster, source)
    importer.wait_for_state()
    source.execute_command("HSET", "{cart}a", "sku", 1, "coupon", 2)
    source.execute_command("HPEXPIRE", "{cart}a", 50, "FIELDS", 1, "coupon")
    time.sleep(0.1)
    source.execute_command("COPY", "{cart}a", "{cart}b")
    # A copy with the expired field would ignore this write.
    assert source.execute_command("HSETNX", "{cart}b", "coupon", 3) == 1
    assert "has an expired field" in read_error(importer)
    source.execute_command("DEBUG", "SET-ACTIVE-EXPIRE", 1)
    wait_until(lambda: source.execute_command("HLEN", "{cart}a") == 1, "the field is removed")
    importer.restart_importer()
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [source])


def test_scan_refuses_function_libraries(cluster, source, start_importer):
    source.execute_command("FUNCTION", "LOAD", LIBRARY)
    assert "1 function libraries" in read_error(start_importer(cluster, source, "--scan"))


def test_function_library_of_an_excluded_database_stops_the_import(cluster, source, start_importer):
    importer = start_importer(cluster, f"redis://{source.address}/0")
    importer.wait_for_state()
    execute_commands(source, [("SELECT", 1), ("FUNCTION", "LOAD", LIBRARY)])
    assert "function libraries" in read_error(importer)
    result = cluster.run_admin_command("import", "finish", check=False)
    assert (result.returncode, "1 function libraries" in result.stderr) == (1, True)
