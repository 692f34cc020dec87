"""Moves of data that is larger than memory, and moves that outlast many checkpoints."""

import random

import pytest

from benchmarks.moves import POLL_INTERVAL_SECONDS, Move
from benchmarks.results import evaluate_error_gate, measure_peak_memory
from harness import compute_slot, wait_until

MEMORY_LIMIT_BYTES = 64 << 20
DATA_BYTES = 4 * MEMORY_LIMIT_BYTES
MEMBER_BYTES = 128
MEMBERS_PER_COMMAND = 1024


@pytest.fixture
def small_memory_cluster(start_cluster, build):
    """Fails the test if a node exceeds its limit or if a primary changes."""
    if build.directory.name != "release":
        pytest.skip("a sanitizer's own memory exceeds the limit")
    cluster = start_cluster(memory=MEMORY_LIMIT_BYTES, segment_size="4MiB")
    epochs = [shard["epoch"] for shard in cluster.get_status()["shards"]]
    yield cluster
    cluster.run_admin_command("verify")
    assert [shard["epoch"] for shard in cluster.get_status()["shards"]] == epochs
    assert measure_peak_memory(cluster) <= MEMORY_LIMIT_BYTES


def generate_member(score):
    return random.Random(score).randbytes(MEMBER_BYTES)


@pytest.mark.quiet_machine
def test_strings_larger_than_memory_migrate_under_load(small_memory_cluster):
    dataset = (f"--data-size={DATA_BYTES}", "--value-size=2048-8192", "--slots=0-99")
    load = small_memory_cluster.start_load(
        *dataset, "--workload=session", "--connections=8", "--rate=500", "--duration=1h"
    )
    load.wait_for_measurement()
    small_memory_cluster.migrate_slots("0-99", 1)
    assert evaluate_error_gate([load.stop_load()]).holds


@pytest.mark.quiet_machine
def test_sorted_set_larger_than_memory_migrates(small_memory_cluster):
    client = small_memory_cluster.create_client()
    # Each member is stored in two orderings.
    member_count = DATA_BYTES // (2 * MEMBER_BYTES)
    for first in range(0, member_count, MEMBERS_PER_COMMAND):
        scores = range(first, first + MEMBERS_PER_COMMAND)
        arguments = [item for score in scores for item in (score, generate_member(score))]
        assert client.execute_command("ZADD", "scores", *arguments) == MEMBERS_PER_COMMAND
    slot = compute_slot("scores")
    small_memory_cluster.migrate_slots(slot, 1 - small_memory_cluster.find_shard(slot))

    assert client.execute_command("ZCARD", "scores") == member_count
    for score in range(0, member_count, 997):
        assert client.execute_command("ZRANK", "scores", generate_member(score)) == score
        assert client.execute_command("ZRANGE", "scores", score, score) == [generate_member(score)]


def test_throttled_sync_spans_ten_checkpoints_on_its_first_attempt(start_cluster):
    cluster = start_cluster(shard_count=1, max_transfer_rate="1MB", checkpoint_interval="200ms")
    load = cluster.start_load(
        "--data-size=10MB", "--members=20000", "--connections=8", "--rate=1000", "--duration=1h"
    )
    load.wait_for_measurement()
    move = Move(cluster, "replace-node", "replace-node", "n1", cluster.add_node())
    wait_until(move.poll_status, "the replacement has ended", 300, POLL_INTERVAL_SECONDS)
    gates = [*move.evaluate_sync_gates(), evaluate_error_gate([load.stop_load()])]
    assert [gate for gate in gates if not gate.holds] == []
    cluster.run_admin_command("verify")


@pytest.mark.smoke
def test_paged_string_survives_migration_and_restart(start_cluster):
    cluster = start_cluster(send_threads=2)
    client = cluster.create_client()
    expected = bytearray(random.Random(1).randbytes(16 << 20))
    client.execute_command("SET", "string", bytes(expected))
    for index in range(100):
        patch = generate_member(index) * 20
        expected += patch
        assert client.execute_command("APPEND", "string", patch) == len(expected)
        offset = index * 160_001
        expected[offset : offset + len(patch)] = patch
        assert client.execute_command("SETRANGE", "string", offset, patch) == len(expected)
    slot = compute_slot("string")
    source = cluster.find_shard(slot)
    assert cluster.get_primary(source)["end_address"] < 3 * len(expected)
    cluster.migrate_slots(slot, 1 - source)
    cluster.stop_cluster()
    cluster.start_cluster()
    assert cluster.create_client().execute_command("GET", "string") == expected
    cluster.run_admin_command("verify")
