"""Scenarios that move slot 0, which holds the leaderboard, to the other of two shards."""

import time
from functools import partial

from benchmarks.moves import Move
from benchmarks.results import Figure, evaluate_error_gate
from benchmarks.scenarios.driver import Driver
from benchmarks.scenarios.server_host import find_node
from benchmarks.scenarios.targets import Findings, describe_phases, require_at_most
from harness import JsonObject

# A shard's share of the slots in a cluster of 240 shards.
SLOTS_PER_SHARD = 68
_MOVED_SLOT = 0
# Requests that the handoff delayed, and the last usage samples, still belong to the migration.
_SETTLING_SECONDS = 0.3


def _find_source_shard(status: JsonObject) -> int:
    ranges = ((shard["id"], first) for shard in status["shards"] for first, _ in shard["slots"])
    return next(int(shard_id) for shard_id, first in ranges if first == _MOVED_SLOT)


def _migrate_slot(driver: Driver) -> tuple[Move, dict[str, JsonObject]]:
    target = 1 - _find_source_shard(driver.get_status())
    driver.start_load()
    driver.start_phase("migration")
    move = Move(driver, "migration", "migrate", "--slots", _MOVED_SLOT, "--to-shard", target)
    driver.wait_until(move.poll_status, "the migration ends")
    time.sleep(_SETTLING_SECONDS)
    return move, driver.stop_load()


def run_migration(driver: Driver) -> Findings:
    """Migrates one sorted set under writes."""
    if cluster := driver.peer_cluster:
        driver.start_load()
        driver.start_phase("migration")
        cluster.start_migration(_MOVED_SLOT, 0, 1)
        driver.wait_until(partial(cluster.poll_migration, _MOVED_SLOT, 0, 1), "the migration ends")
        time.sleep(_SETTLING_SECONDS)
        phases = driver.stop_load()
        yield Figure("migration_duration", phases["migration"]["seconds"] - _SETTLING_SECONDS, "s")
    else:
        move, phases = _migrate_slot(driver)
        hold_microseconds = max(driver.find_logged_numbers(r"after a hold of (\d+) us"))
        yield Figure("migration_size", move.byte_count / 1e6, "MB")
        yield Figure("migration_duration", move.seconds, "s")
        limit_ms = max(10, round(10 * 1000 * driver.measure_round_trip()))
        yield require_at_most("the handoff's hold", hold_microseconds / 1000, limit_ms, "ms")
    moved_stall_ms, *other_stalls_ms = driver.load_reports[-1]["slot_stalls_ms"]
    yield from describe_phases(driver, phases)
    yield Figure("migration_slowest_write", phases["migration"]["writes"]["max_ms"], "ms")
    yield Figure("moved_slot_longest_stall", moved_stall_ms, "ms")
    yield Figure("other_slots_longest_stall", max(other_stalls_ms), "ms")
    yield evaluate_error_gate([phases["migration"]])


def run_slot_migration(driver: Driver) -> Findings:
    """Migrates one slot of 68 under a load that reads nothing from disk."""
    status = driver.get_status()
    source_node = find_node(status, "primary", _find_source_shard(status))
    move, phases = _migrate_slot(driver)
    read_bytes = driver.hosts.compute_increase(source_node, phases["migration"], "read_bytes")
    slot_bytes = driver.options.data_size / SLOTS_PER_SHARD
    yield from describe_phases(driver, phases)
    yield Figure("slot_values", slot_bytes / 1e6, "MB")
    yield Figure("migration_size", move.byte_count / 1e6, "MB")
    yield Figure("migration_duration", move.seconds, "s")
    yield require_at_most("what the source reads", read_bytes / slot_bytes, 2, "x the slot")
