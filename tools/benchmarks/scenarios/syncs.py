"""Scenarios that copy a whole shard to another node."""

import time
from collections.abc import Callable

from benchmarks.moves import Move
from benchmarks.options import MIB
from benchmarks.peers import is_replica_synced, read_info
from benchmarks.results import Figure, Gate, evaluate_error_gate
from benchmarks.scenarios.driver import Driver
from benchmarks.scenarios.server_host import find_node
from benchmarks.scenarios.targets import (
    Findings,
    compare_p99,
    compute_sent_ratio,
    describe_phases,
    require_at_most,
)
from harness import JsonObject

TIGHT_LEASE_CAP_MIB = 32
_RESTART_FRACTION = 0.9
_MIN_BANDWIDTH_FRACTION = 0.8


def start_sync(driver: Driver) -> Callable[[], bool]:
    """Starts a full sync on any product. Returns a function that tells whether it has ended."""
    if not driver.peer_cluster:
        return driver.start_replacement().poll_status
    address = driver.peer_cluster.add_replica()
    if driver.options.product != "kvrocks":
        return lambda: is_replica_synced(address)
    # Kvrocks also reports its link as up while it is still empty.
    replication = read_info(driver.peer_cluster.addresses[0], "INFO", "replication")

    def has_reached_start_offset() -> bool:
        offset = read_info(address, "INFO", "replication").get("slave_repl_offset", 0)
        return int(offset) >= int(replication["master_repl_offset"])

    return lambda: is_replica_synced(address) and has_reached_start_offset()


def _evaluate_bandwidth(driver: Driver, move: Move, baseline: JsonObject) -> Findings:
    """The spare bandwidth is what the busiest limit left on the source before the sync. Its
    incoming traffic and its writes stand for those of the receiver, which follows the same log."""
    yield Figure("sync_size", move.byte_count / 1e6, "MB")
    yield Figure("sync_duration", move.seconds, "s")
    yield Figure("sync_rate", move.bytes_per_second / 1e6, "MB/s")
    yield from move.evaluate_sync_gates(has_dead_member=baseline["name"] == "replica_dead")
    disk_limit, link_limit = driver.options.disk_limit, driver.options.link_limit
    if link_limit:
        link_rate = driver.hosts.measure_link_rate()
        yield Figure("plain_tcp_rate", link_rate / 1e6, "MB/s")
        link_limit = min(link_limit, round(link_rate))
    limits = dict.fromkeys(("read_bytes", "written_bytes"), disk_limit)
    limits |= dict.fromkeys(("sent_bytes", "received_bytes"), link_limit)
    spare_rates = [
        limit - driver.hosts.compute_rate(move.syncs[0]["source_node"], baseline, counter)
        for counter, limit in limits.items()
        if limit
    ]
    if spare_rates:
        fraction = move.bytes_per_second / min(spare_rates)
        yield Gate(
            f"the sync uses {_MIN_BANDWIDTH_FRACTION:.0%} of the spare bandwidth",
            fraction >= _MIN_BANDWIDTH_FRACTION,
            f"{fraction:.0%} of {min(spare_rates) / 1e6:.1f} MB/s",
        )


def _run_peer_sync(driver: Driver) -> Findings:
    driver.wait_until(start_sync(driver), "the sync ends")
    phases = driver.stop_load()
    yield from describe_phases(driver, phases)
    yield Figure("sync_duration", phases["sync"]["seconds"], "s")
    received_bytes = driver.hosts.compute_increase(
        max(driver.hosts.logs), phases["sync"], "received_bytes"
    )
    yield Figure("sync_received", received_bytes / 1e6, "MB")
    if driver.options.link_limit:
        yield Figure("plain_tcp_rate", driver.hosts.measure_link_rate() / 1e6, "MB/s")


def _measure_sync(driver: Driver, old_node: str | None, baseline: str) -> Findings:
    move = driver.start_replacement(old_node)
    driver.wait_until(move.poll_status, "the sync ends")
    phases = driver.stop_load()
    yield from describe_phases(driver, phases)
    yield from _evaluate_bandwidth(driver, move, phases[baseline])
    yield from compare_p99(phases, "sync", baseline)
    yield evaluate_error_gate([phases["sync"]])


def run_sync(driver: Driver) -> Findings:
    """Replaces a replica."""
    driver.start_load()
    driver.start_phase("sync")
    if driver.peer_cluster:
        yield from _run_peer_sync(driver)
    else:
        yield from _measure_sync(driver, None, "steady")


def run_repair(driver: Driver) -> Findings:
    """Kills a replica and replaces it, so every commit waits for the sync's source."""
    driver.start_load()
    driver.start_phase("replica_dead")
    with driver.enter_fault_phase("replica_dead") as dead_node:
        driver.continue_load()
        driver.start_phase("sync")
        yield from _measure_sync(driver, dead_node, "replica_dead")


def run_repair_priority(driver: Driver) -> Findings:
    """Starts a rebalancing sync, and then a repair of another shard to the same node."""
    driver.start_load()
    driver.start_phase("sync")
    moved_node = find_node(driver.get_status(), "exclusive", shard_id=1)
    [new_node] = driver.list_spare_nodes()
    with driver.enter_fault_phase("exclusive_copy_dead") as dead_node:
        rebalancing = driver.start_replacement(moved_node, new_node)
        repair = driver.start_replacement(dead_node, new_node)
        driver.wait_until(repair.poll_status, "the repair ends")
        driver.wait_until(
            lambda: rebalancing.poll_status() and _have_succeeded(rebalancing.syncs, 2),
            "both syncs end",
        )
        yield from describe_phases(driver, driver.stop_load())
    end_times = {sync["shard"]: sync["finished_at"] / 1000 for sync in rebalancing.syncs}
    lead_seconds = end_times[1] - end_times[0]
    yield Figure("repair_duration", repair.seconds, "s")
    yield Gate("the repair ends first", lead_seconds > 0, f"by {lead_seconds:.1f} s")


def _have_succeeded(syncs: list[JsonObject], expected_count: int) -> bool:
    return [sync["state"] for sync in syncs].count("succeeded") == expected_count


def run_concurrent_syncs(driver: Driver) -> Findings:
    """Syncs every shard at once under a tight lease cap, while another receiver is paused."""
    driver.start_load()
    driver.start_phase("sync")
    healthy_node, stalled_node = driver.list_spare_nodes()
    first_node, second_node, _ = driver.get_status()["shards"][0]["placement"]
    stalled = driver.start_replacement(first_node, stalled_node)
    driver.wait_until(lambda: stalled.poll_status() or stalled.progress > 0, "a download starts")
    lease_bytes: list[int] = []
    syncs: list[JsonObject] = []

    def poll_syncs() -> bool:
        status = driver.get_status()
        lease_bytes.extend(node["lease_bytes"] for node in status["nodes"] if node["up"])
        operations = (item for item in status["operations"] if item["type"] == "sync")
        syncs[:] = [item for item in operations if item["target_node"] == healthy_node]
        return _have_succeeded(syncs, len(status["shards"]))

    with driver.enter_fault_phase("receiver_paused"):
        driver.start_replacement(second_node, healthy_node)
        driver.wait_until(poll_syncs, "the healthy syncs end")
        phases = driver.stop_load()
        sent_ratio = compute_sent_ratio(driver, sum(sync["bytes_total"] for sync in syncs))
    driver.wait_until(stalled.poll_status, "the stalled syncs end")
    revoked_count = sum(node["leases_revoked"] for node in driver.get_status()["nodes"])
    yield from describe_phases(driver, phases)
    yield Figure("sync_duration", phases["sync"]["seconds"], "s")
    yield Figure("leases_revoked", revoked_count, "leases")
    yield require_at_most("lease space", max(lease_bytes) / MIB, TIGHT_LEASE_CAP_MIB, "MiB")
    yield require_at_most("the volume sent", sent_ratio, 1.2, "x the data")
    yield require_at_most("the longest stall", phases["sync"]["longest_stall_ms"], 1000, "ms")
    yield evaluate_error_gate([phases["sync"]])


def run_interrupted_sync(fault_phase: str, driver: Driver) -> Findings:
    """Kills and restarts one side of a sync at 90%."""
    driver.start_load()
    driver.start_phase("sync")
    move = driver.start_replacement()
    driver.wait_until(
        lambda: move.poll_status() or move.progress >= _RESTART_FRACTION, "the sync reaches 90%"
    )
    progress = move.progress
    if progress == 1:
        raise RuntimeError("the download ended before the restart; raise --data-size")
    with driver.enter_fault_phase(fault_phase):
        time.sleep(0.5)
    driver.wait_until(move.poll_status, "the sync ends")
    driver.stop_load()
    [attempt_count] = (sync["attempt"] for sync in move.syncs)
    resent_fraction = compute_sent_ratio(driver, move.byte_count) - 1
    yield Figure("progress_at_restart", 100 * progress, "%")
    yield Figure("sync_duration", move.seconds, "s")
    yield Gate("the restart interrupts the sync", attempt_count > 1, f"{attempt_count} attempts")
    yield require_at_most("the volume sent again", 100 * resent_fraction, 5, "%")
