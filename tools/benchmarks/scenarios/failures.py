"""Scenarios in which a copy fails, restarts or hands over, or in which nothing may fail."""

import time

from benchmarks.results import Figure, evaluate_error_gate
from benchmarks.scenarios.driver import Driver
from benchmarks.scenarios.syncs import start_sync
from benchmarks.scenarios.targets import Findings, compare_p99, describe_phases, require_at_most

_PLANNED_FAILOVER_COUNT = 5
# Longer than a failover of Valkey or Redis with the default cluster-node-timeout.
_PEER_OUTAGE_SECONDS = 40
_PROJECTED_SHARD_GB = 150


def run_primary_failure(fault_phase: str, driver: Driver) -> Findings:
    """Kills or pauses the primary in the middle of a sync, under closed-loop load."""
    driver.start_load(is_closed_loop=True)
    driver.start_phase("sync")
    has_sync_ended = start_sync(driver)
    time.sleep(driver.options.phase_seconds / 4)
    if has_sync_ended():
        raise RuntimeError("the sync ended before the fault; raise --data-size")
    driver.start_phase(fault_phase)
    with driver.probe_writes() as probe, driver.enter_fault_phase(fault_phase):
        time.sleep(_PEER_OUTAGE_SECONDS if driver.peer_cluster else driver.options.phase_seconds)
    phases = driver.stop_load()
    if not driver.peer_cluster:
        driver.wait_until(has_sync_ended, "the sync ends")
    yield from describe_phases(driver, phases)
    yield require_at_most("the write outage", probe.longest_gap_seconds, 1, "s")


def run_replica_failure(driver: Driver) -> Findings:
    """Slows a replica, and later kills one."""
    driver.start_load()
    fault_phases = ("replica_slow", "replica_dead")
    for phase in fault_phases:
        driver.start_phase(phase)
        with driver.enter_fault_phase(phase):
            driver.continue_load()
            driver.start_phase(f"{phase}_recovery")
        driver.wait_until_healthy()
    phases = driver.stop_load()
    yield from describe_phases(driver, phases)
    for phase in fault_phases:
        yield from compare_p99(phases, phase)
    yield from compare_p99(phases, "replica_dead_recovery")
    yield evaluate_error_gate(list(phases.values()))


def run_planned_failover(driver: Driver) -> Findings:
    """Hands the primary role over five times."""
    driver.start_load()
    driver.start_phase("probed")
    with driver.probe_writes() as baseline_probe:
        driver.continue_load()
    driver.start_phase("failover")
    with driver.probe_writes() as probe:
        for _ in range(_PLANNED_FAILOVER_COUNT):
            driver.run_admin_command("failover", "--shard", 0)
            time.sleep(driver.options.phase_seconds / _PLANNED_FAILOVER_COUNT)
            driver.wait_until_healthy()
    phases = driver.stop_load()
    yield from describe_phases(driver, phases)
    yield Figure("longest_gap_without_handover", 1000 * baseline_probe.longest_gap_seconds, "ms")
    for index, seconds in enumerate(probe.list_handover_gaps()):
        yield Figure(f"gap_at_handover_{index + 1}", 1000 * seconds, "ms")
    yield require_at_most("the longest write pause", 1000 * probe.longest_gap_seconds, 50, "ms")
    yield evaluate_error_gate([phases["failover"]])


def run_restart(driver: Driver) -> Findings:
    """Kills a replica and restarts it at once. The time ends when it has caught up."""
    driver.start_load()
    driver.start_phase("restart")
    copies = driver.get_status()["shards"][0]["copies"]
    with driver.enter_fault_phase("replica_dead") as node:
        start_time = time.monotonic()
    driver.wait_until_healthy()
    seconds = time.monotonic() - start_time
    [copy] = (copy for copy in copies if copy["node"] == node)
    seconds_per_gb = seconds / (copy["disk_bytes"] / 1e9)
    yield from describe_phases(driver, driver.stop_load())
    yield Figure("copy_size", copy["disk_bytes"] / 1e6, "MB")
    yield Figure("restart_duration", seconds, "s")
    yield Figure("restart_per_gb", seconds_per_gb, "s")
    yield Figure("restart_per_million_keys", seconds / (copy["key_count"] / 1e6), "s")
    yield Figure("projected_restart_of_150_gb", seconds_per_gb * _PROJECTED_SHARD_GB, "s")


def run_checkpoints(driver: Driver) -> Findings:
    """Measures what the primary writes. Compare runs with one --rate and different sizes."""

    def get_primary() -> tuple[str, int]:
        copies = driver.get_status()["shards"][0]["copies"]
        [primary] = (copy for copy in copies if copy["role"] == "primary")
        return primary["node"], primary["checkpoint_count"]

    driver.start_load()
    driver.start_phase("checkpoints")
    node, earlier_count = get_primary()
    time.sleep(2 * driver.options.phase_seconds)
    checkpoint_count = get_primary()[1] - earlier_count
    phases = driver.stop_load()
    window = phases["checkpoints"]
    written_bytes = driver.hosts.compute_increase(node, window, "written_bytes")
    yield from describe_phases(driver, phases)
    yield Figure("checkpoint_count", checkpoint_count, "checkpoints")
    yield Figure("written_per_checkpoint", written_bytes / checkpoint_count / 1e6, "MB")
    yield Figure("written_per_write", written_bytes / window["writes"]["count"], "bytes")


def run_soak(driver: Driver) -> Findings:
    """Syncs without a break under closed-loop load. The primary must not change."""
    first_epoch = driver.get_status()["shards"][0]["epoch"]
    driver.start_load(is_closed_loop=True)
    driver.start_phase("soak")
    deadline = time.monotonic() + driver.options.soak_seconds
    sync_count = 0
    has_sync_ended = start_sync(driver)
    while time.monotonic() < deadline:
        time.sleep(1)
        if has_sync_ended():
            sync_count += 1
            has_sync_ended = start_sync(driver)
    phases = driver.stop_load()
    driver.wait_until(has_sync_ended, "the last sync ends")
    yield from describe_phases(driver, phases)
    for counter in ("sent_bytes", "written_bytes"):
        rates = (
            driver.hosts.compute_rate(node, phases["soak"], counter) for node in driver.hosts.logs
        )
        yield Figure(f"highest_rate_of_{counter}", max(rates) / 1e6, "MB/s")
    # The last interval is partial.
    intervals = driver.load_reports[-1]["intervals"][:-1]
    idle_count = sum(not window["writes"]["count"] for window in intervals)
    yield Figure("intervals_without_a_write", idle_count, f"of {len(intervals)}")
    yield Figure("soak_duration", phases["soak"]["seconds"], "s")
    yield Figure("sync_count", sync_count, "syncs")
    epoch_count = driver.get_status()["shards"][0]["epoch"] - first_epoch
    yield require_at_most("the number of failovers", epoch_count, 0, "epochs")
