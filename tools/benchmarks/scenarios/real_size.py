"""Takes one shard of the real size through a sync, a failover, restarts and a migration."""

import time

from benchmarks.results import Figure, evaluate_error_gate
from benchmarks.scenarios.driver import Driver
from benchmarks.scenarios.migrations import migrate_slot
from benchmarks.scenarios.targets import Findings, describe_phases, require_at_most

# Has the leaderboard, if there is one.
_MIGRATED_SLOT = 0


def _describe_shard(driver: Driver) -> Findings:
    copies = driver.get_status()["shards"][0]["copies"]
    [primary] = (copy for copy in copies if copy["role"] == "primary")
    yield Figure("key_count", primary["key_count"], "keys")
    yield Figure("copy_size", primary["disk_bytes"] / 1e6, "MB")
    yield Figure("index_memory", primary["index_memory_bytes"] / 1e6, "MB")


def _run_sync(driver: Driver) -> Findings:
    driver.start_phase("sync")
    move = driver.start_replacement()
    driver.wait_until(move.poll_status, "the sync ends")
    yield Figure("sync_size", move.byte_count / 1e6, "MB")
    yield Figure("sync_duration", move.seconds, "s")


def _run_failover(driver: Driver) -> Findings:
    """Kills the primary. The restart ends when it has caught up as a replica."""
    driver.start_phase("failover")
    with driver.probe_writes() as probe, driver.enter_fault_phase("primary_dead"):
        time.sleep(driver.options.phase_seconds / 4)
        start_time = time.monotonic()
    driver.start_phase("restart")
    driver.wait_until_healthy()
    yield Figure("restart_duration", time.monotonic() - start_time, "s")
    yield require_at_most("the write outage of a failover", probe.longest_gap_seconds, 1, "s")


def _restart_all_nodes(driver: Driver) -> Findings:
    """The outage lasts from the start of the processes to the first acknowledged write."""
    probe = driver.probe_writes()
    driver.start_phase("full_restart")
    driver.hosts.announce_phase("all_dead")
    with probe:
        driver.hosts.announce_phase("healthy")
        driver.wait_until(probe.has_acknowledgement, "a write is acknowledged")
    driver.wait_until_healthy()
    yield Figure("full_restart_outage", probe.longest_gap_seconds, "s")
    opening_times_ms = driver.find_logged_numbers(r"opened copy .* in (\d+) ms")
    yield Figure("slowest_copy_opening", max(opening_times_ms), "ms")


def _run_migration(driver: Driver) -> Findings:
    driver.start_phase("migration")
    move = migrate_slot(driver, _MIGRATED_SLOT)
    yield Figure("migration_size", move.byte_count / 1e6, "MB")
    yield Figure("migration_duration", move.seconds, "s")


def run_real_size(driver: Driver) -> Findings:
    yield from _describe_shard(driver)
    driver.start_load()
    for run_step in (_run_sync, _run_failover, _restart_all_nodes, _run_migration):
        yield from run_step(driver)
        driver.wait_until_healthy()
        driver.start_phase("after")
        driver.continue_load()
    phases = driver.stop_load()
    yield from describe_phases(driver, phases)
    yield evaluate_error_gate([phases["sync"], phases["migration"]])
