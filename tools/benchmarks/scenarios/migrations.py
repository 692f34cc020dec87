"""Scenarios that move a slot to the other of two shards."""

import itertools
import multiprocessing
import statistics
import time
from functools import partial

from benchmarks.moves import Move
from benchmarks.results import Figure, Gate, evaluate_error_gate
from benchmarks.scenarios.driver import Driver
from benchmarks.scenarios.handoff_probe import HandoffObservation, observe_handoff
from benchmarks.scenarios.targets import Findings, describe_phases, require_at_most
from harness import JsonObject, compute_slot

# A shard's share of the slots in a cluster of 240 shards.
SLOTS_PER_SHARD = 68
_LEADERBOARD_SLOT = 0
# Requests that the handoff delayed, and the last usage samples, still belong to the migration.
_SETTLING_SECONDS = 0.3
_MIN_PROBE_INTERVAL_SECONDS = 0.0002
# Longer than the checkpoint interval, which can start a compaction.
_IDLE_SECONDS = 3


def _find_owner(status: JsonObject, slot: int) -> JsonObject:
    shards: list[JsonObject] = status["shards"]
    return next(item for item in shards if any(low <= slot <= high for low, high in item["slots"]))


def _find_primary_address(shard: JsonObject) -> str:
    return next(str(copy["address"]) for copy in shard["copies"] if copy["role"] == "primary")


def _make_probe_key(slot: int) -> str:
    keys = (f"handoff-probe:{number}" for number in itertools.count())
    return next(key for key in keys if compute_slot(key) == slot)


def migrate_slot(driver: Driver, slot: int) -> Move:
    target = 1 - _find_owner(driver.get_status(), slot)["id"]
    move = Move(driver, "migration", "migrate", "--slots", slot, "--to-shard", target)
    driver.wait_until(move.poll_status, "the migration ends")
    time.sleep(_SETTLING_SECONDS)
    return move


def _describe_handoff(driver: Driver, handoff: HandoffObservation, round_trip: float) -> Findings:
    # A hold that timed out counts too.
    holds_microseconds = driver.find_logged_numbers(r"after a hold of (\d+) us")
    limit_ms = max(10, round(10 * 1000 * round_trip))
    yield Figure("round_trip", 1000 * round_trip, "ms")
    yield Figure("hold_count", len(holds_microseconds), "holds")
    yield require_at_most("the longest hold", max(holds_microseconds) / 1000, limit_ms, "ms")
    pause = handoff.moved_latency - handoff.median_latency_before
    yield require_at_most("the delay of a redirected write", 1000 * pause, limit_ms, "ms")
    yield Figure("other_slot_p50_before_hold", 1000 * handoff.median_latency_before, "ms")
    yield Figure("other_slot_p50_in_hold", 1000 * statistics.median(handoff.other_latencies), "ms")
    yield Gate(
        "another slot commits writes during the hold",
        handoff.overtaking_count > 0,
        f"{handoff.overtaking_count} of the {len(handoff.other_latencies)} sent in it",
    )


def _describe_migration(driver: Driver, phases: dict[str, JsonObject]) -> Findings:
    moved_stall_ms, *other_stalls_ms = driver.load_reports[-1]["slot_stalls_ms"]
    yield from describe_phases(driver, phases)
    yield Figure("migration_slowest_write", phases["migration"]["writes"]["max_ms"], "ms")
    yield Figure("moved_slot_longest_stall", moved_stall_ms, "ms")
    yield Figure("other_slots_longest_stall", max(other_stalls_ms), "ms")
    yield evaluate_error_gate([phases["migration"]])


def run_migration(driver: Driver) -> Findings:
    """Migrates one sorted set under writes. On pinkv, a repetition moves it back."""
    if cluster := driver.peer_cluster:
        driver.start_load()
        driver.start_phase("migration")
        cluster.start_migration(_LEADERBOARD_SLOT, 0, 1)
        has_ended = partial(cluster.poll_migration, _LEADERBOARD_SLOT, 0, 1)
        driver.wait_until(has_ended, "the migration ends")
        time.sleep(_SETTLING_SECONDS)
        phases = driver.stop_load()
        yield Figure("migration_duration", phases["migration"]["seconds"] - _SETTLING_SECONDS, "s")
        yield from _describe_migration(driver, phases)
        return

    status = driver.get_status()
    source = _find_owner(status, _LEADERBOARD_SLOT)
    primaries = map(_find_primary_address, (source, status["shards"][1 - source["id"]]))
    keys = map(_make_probe_key, (_LEADERBOARD_SLOT, source["slots"][-1][1]))
    round_trip = driver.measure_round_trip()
    interval = max(round_trip / 2, _MIN_PROBE_INTERVAL_SECONDS)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        probe = pool.apply_async(observe_handoff, (*primaries, *keys, interval))
        driver.start_load()
        driver.start_phase("migration")
        move = migrate_slot(driver, _LEADERBOARD_SLOT)
        phases = driver.stop_load()
        handoff = probe.get()
    yield Figure("migration_size", move.byte_count / 1e6, "MB")
    yield Figure("migration_duration", move.seconds, "s")
    yield from _describe_handoff(driver, handoff, round_trip)
    yield from _describe_migration(driver, phases)


def _wait_for_idle_disks(driver: Driver) -> dict[str, float]:
    """Returns the bytes that each server has read, once none is reading."""

    def get_read_bytes() -> dict[str, float]:
        return {node: samples[-1]["read_bytes"] for node, samples in driver.hosts.samples.items()}

    def is_idle() -> bool:
        earlier_bytes = get_read_bytes()
        time.sleep(_IDLE_SECONDS)
        return get_read_bytes() == earlier_bytes

    driver.wait_until(is_idle, "no server reads its disk")
    return get_read_bytes()


def run_slot_migration(driver: Driver) -> Findings:
    """Migrates one slot of 68 under a load that reads nothing from disk, and another one without.

    The kernel counts the reads. Without load there is no log tail, checkpoint or compaction, so
    all of them belong to the export.
    """
    source = _find_owner(driver.get_status(), SLOTS_PER_SHARD - 1)
    slot = source["slots"][0][0]
    slot_bytes = driver.options.data_size / SLOTS_PER_SHARD
    driver.start_load()
    driver.start_phase("migration")
    move = migrate_slot(driver, slot)
    phases = driver.stop_load()
    yield from describe_phases(driver, phases)
    yield Figure("slot_values", slot_bytes / 1e6, "MB")
    yield Figure("migration_size", move.byte_count / 1e6, "MB")
    yield Figure("migration_duration", move.seconds, "s")
    yield Figure("log_tail", sum(driver.find_logged_numbers(r"(\d+) bytes of log")) / 1e6, "MB")
    for copy in source["copies"]:
        role = "exporter" if copy["node"] == move.source_node else copy["role"]
        read_bytes = driver.hosts.compute_increase(copy["node"], phases["migration"], "read_bytes")
        yield Figure(f"{role}_reads_under_load", read_bytes / 1e6, "MB")

    earlier_bytes = _wait_for_idle_disks(driver)
    move = migrate_slot(driver, slot + 1)
    export_bytes = sum(
        driver.hosts.samples[copy["node"]][-1]["read_bytes"] - earlier_bytes[copy["node"]]
        for copy in source["copies"]
    )
    if export_bytes < move.byte_count:
        raise RuntimeError(f"the kernel counted {export_bytes} of {move.byte_count} exported bytes")
    yield Figure("idle_migration_size", move.byte_count / 1e6, "MB")
    yield Figure("export_reads", export_bytes / 1e6, "MB")
    yield require_at_most("what the export reads", export_bytes / slot_bytes, 2, "x the slot")
