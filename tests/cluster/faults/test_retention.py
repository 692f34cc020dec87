"""P4 and P5, judged from the files of paused nodes."""

import random
import re
import time
from collections import defaultdict

from fault_run import run_checked_load
from retention_monitor import RECYCLED_SEGMENT_COUNT, CopyMonitor, read_paused_snapshots

from harness import Connection, ReplyError, wait_until

MIB = 1 << 20
SEGMENT_BYTES = MIB // 4
RETENTION_SETTINGS = {"segment_size": SEGMENT_BYTES, "checkpoint_interval": "500ms"}
OVERWRITE_FLAGS = (
    *("--workload", "set=9,zincrby=1", "--value-size", 1000, "--zipf", 0, "--members", 20_000),
    *("--threads", 1, "--connections", 2, "--duration", "1h", "--timeout", "120s"),
)


class RetentionMonitor:
    def __init__(self, cluster, cap_bytes):
        self.cluster = cluster
        self.cap_bytes = cap_bytes
        self.peak_retained_bytes = 0
        self.pinned_suffixes = set()
        self._copy_monitors = defaultdict(CopyMonitor)

    def check_nodes(self, names):
        """Returns the holders of checkpoint leases."""
        holders = set()
        for name in names:
            retained_bytes = 0
            for directory, snapshot in read_node_snapshots(self.cluster, name).items():
                retained_bytes += self._copy_monitors[directory].count_retained_bytes(snapshot)
                pinned_paths = snapshot.leased_paths - snapshot.checkpoint_paths
                self.pinned_suffixes |= {path.suffix for path in pinned_paths}
                holders |= snapshot.checkpoint_lease_holders
            assert retained_bytes <= self.cap_bytes, f"{name} exceeds its lease cap"
            self.peak_retained_bytes = max(self.peak_retained_bytes, retained_bytes)
        return holders


def read_node_snapshots(cluster, name):
    return read_paused_snapshots(cluster.get_pid(name), cluster.directory / name)


def has_leftover_files(cluster, name):
    """Finds the files that CopyMonitor misses because it never saw them in a manifest or lease."""
    for directory, snapshot in read_node_snapshots(cluster, name).items():
        data_paths = set(directory.glob("?" * 16 + ".*"))
        unneeded_paths = data_paths - snapshot.checkpoint_paths - snapshot.leased_paths
        segment_count = sum(path.suffix in (".log", ".spare") for path in unneeded_paths)
        # A log also keeps its next segment ready.
        spare_count = min(segment_count, RECYCLED_SEGMENT_COUNT + 1)
        if snapshot.checkpoint_lease_holders or len(unneeded_paths) > spare_count:
            return True
    return False


def list_operations(cluster, operation_type, *states):
    return [
        operation
        for operation in cluster.get_status()["operations"]
        if operation["type"] == operation_type and operation["state"] in states
    ]


def is_downloading(cluster):
    return any(operation["bytes_done"] for operation in list_operations(cluster, "sync", "running"))


def test_stalled_receiver_keeps_its_files_until_the_cap_is_reached(start_cluster):
    cap_bytes = 16 * MIB
    cluster = start_cluster(
        shard_count=1, lease_cap=cap_bytes, max_transfer_rate="3MB", **RETENTION_SETTINGS
    )
    source_names = list(cluster.node_names)
    monitor = RetentionMonitor(cluster, cap_bytes)
    load_flags = (*OVERWRITE_FLAGS, "--data-size", "6MB", "--rate", 2000)
    with run_checked_load(cluster, move_kinds=(), load_flags=load_flags):
        receiver = cluster.add_node()
        cluster.run_admin_command("replace-node", "n1", receiver)
        wait_until(lambda: is_downloading(cluster), "the download starts")
        cluster.pause_node(receiver)
        assert receiver in monitor.check_nodes(source_names)

        end_address = cluster.get_primary(0)["end_address"] + 2 * cap_bytes

        def has_written_twice_the_cap():
            for _ in range(10):
                monitor.check_nodes(source_names)
                time.sleep(0.1)
            return cluster.get_primary(0).get("end_address", 0) > end_address

        wait_until(has_written_twice_the_cap, "twice the cap is written", timeout=300)
        assert monitor.pinned_suffixes >= {".values", ".log"}
        assert monitor.peak_retained_bytes > cap_bytes / 2
        print(f"peak: {monitor.peak_retained_bytes} of {cap_bytes} bytes")
        cluster.resume_node(receiver)
    assert list_operations(cluster, "replace-node", "succeeded")


def test_ten_stalling_syncs_finish_under_a_tight_cap(start_cluster):
    cap_bytes = 4 * MIB
    cluster = start_cluster(
        shard_count=10, lease_cap=cap_bytes, max_transfer_rate="4MB", **RETENTION_SETTINGS
    )
    source_names = list(cluster.node_names)
    monitor = RetentionMonitor(cluster, cap_bytes)
    load_flags = (*OVERWRITE_FLAGS, "--data-size", "16MB", "--rate", 2000)
    with run_checked_load(cluster, move_kinds=(), load_flags=load_flags):
        receiver = cluster.add_node()
        cluster.run_admin_command("replace-node", "n1", receiver)

        def has_retained_half_the_cap():
            monitor.check_nodes(source_names)
            return monitor.peak_retained_bytes > cap_bytes / 2

        for recover_node in (cluster.resume_node, cluster.restart_node):
            wait_until(lambda: is_downloading(cluster), "a download runs")
            cluster.pause_node(receiver)
            for _ in range(40):
                monitor.check_nodes(source_names)
                time.sleep(0.15)
            wait_until(has_retained_half_the_cap, "leases retain half the cap", 300, 0.15)
            recover_node(receiver)

        def has_replacement_succeeded():
            monitor.check_nodes(source_names)
            return list_operations(cluster, "replace-node", "succeeded")

        wait_until(has_replacement_succeeded, "the replacement succeeds", timeout=300)
        print(f"peak: {monitor.peak_retained_bytes} of {cap_bytes} bytes")
        assert sum(node["leases_revoked"] for node in cluster.get_status()["nodes"]) > 0
    wait_until(
        lambda: not any(has_leftover_files(cluster, name) for name in (*source_names, receiver)),
        "the files of the aborted attempts are deleted",
        timeout=120,
    )


def test_receiver_killed_late_serves_nothing_partial_and_reuses_its_chunks(start_cluster):
    cluster = start_cluster(shard_count=1, max_transfer_rate="1MB", checkpoint_interval="1h")
    generator = random.Random(1)
    values = {f"key:{index}": generator.randbytes(50_000) for index in range(300)}
    client = cluster.create_client()
    for key, value in values.items():
        client.execute_command("SET", key, value)
    cluster.run_admin_command("verify")  # Takes a checkpoint.
    receiver = cluster.add_node()
    cluster.run_admin_command("replace-node", "n1", receiver)

    def has_downloaded(fraction):
        syncs = list_operations(cluster, "sync", "running")
        return any(sync["bytes_done"] > fraction * sync["bytes_total"] for sync in syncs)

    def count_served_keys():
        with Connection(address) as connection:
            connection.execute_command("READONLY")
            replies = connection.execute_pipeline(["GET", key] for key in values)
        for reply, value in zip(replies, values.values(), strict=True):
            assert reply.code == "MOVED" if isinstance(reply, ReplyError) else reply == value
        return sum(isinstance(reply, bytes) for reply in replies)

    def find_downloads():
        counts = re.findall(r"(\d+) of (\d+) bytes are missing", cluster.read_log(receiver))
        return [int(missing_bytes) / int(total_bytes) for missing_bytes, total_bytes in counts]

    wait_until(lambda: has_downloaded(0.5), "half of the files have arrived")
    [address] = (copy["address"] for copy in cluster.get_copies(0, "learner"))
    assert count_served_keys() == 0
    wait_until(lambda: has_downloaded(0.85), "most files have arrived")
    cluster.restart_node(receiver)
    missing_fractions = wait_until(lambda: find_downloads()[1:], "the download resumes")
    wait_until(lambda: count_served_keys() == len(values), "the receiver serves every key")
    assert max(missing_fractions) < 0.25
