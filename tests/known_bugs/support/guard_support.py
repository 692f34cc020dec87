"""Checks that a client request neither deposes a primary nor exceeds its memory limit."""

import os
import struct
import threading
import time
from pathlib import Path

from harness.build import Build
from harness.cluster import LocalCluster
from harness.resp import Connection
from verdict import BUG_SHOWS, PROMISE_HOLDS, exit_with_verdict

MIB = 1 << 20


def create_cluster(*node_flags, node_count=3, shard_count=1, thread_count=1):
    """Returns a LocalCluster context manager whose nodes get `node_flags`."""
    build = Build(Path(os.environ.get("PINKV_BUILD_DIR", "build/release")))
    flags = ("--threads", thread_count, *node_flags)
    return LocalCluster(build, node_count, shard_count, flags, spare_node_count=1)


def read_memory_mib(pid, field="VmHWM"):
    """Returns `field` of /proc/PID/status in MiB. VmHWM is the peak resident size."""
    for line in Path(f"/proc/{pid}/status").read_text().splitlines():
        if line.startswith(field + ":"):
            return int(line.split()[1]) // 1024
    raise ProcessLookupError(f"process {pid} has no field {field}")


def get_epochs(cluster):
    """Returns the epoch of each shard. A failover increments it."""
    return [shard["epoch"] for shard in cluster.get_status()["shards"]]


def execute_concurrently(address, pipelines, timeout=120, setup_commands=()):
    """Sends each pipeline on its own connection. Returns each last reply, or the exception."""
    replies = [None] * len(pipelines)
    barrier = threading.Barrier(len(pipelines))

    def execute_pipeline(index):
        try:
            with Connection(address, timeout) as connection:
                connection.execute_pipeline(setup_commands)
                barrier.wait(timeout)
                replies[index] = connection.execute_pipeline(pipelines[index])[-1]
        except (OSError, threading.BrokenBarrierError) as error:
            replies[index] = error

    threads = [
        threading.Thread(target=execute_pipeline, args=(index,)) for index in range(len(pipelines))
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return replies


class LatencyMonitor:
    """A context manager that repeats `command` and records the maximum latency in seconds."""

    def __init__(self, address, command=("PING",)):
        self.max_latency = 0.0
        self._connection = Connection(address, 170)
        self._command = command
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._measure_latency, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop_event.set()
        self._thread.join()
        self._connection.close()

    def _measure_latency(self):
        while not self._stop_event.wait(0.005):
            start_time = time.monotonic()
            try:
                self._connection.execute_pipeline([self._command])
            except OSError:
                self._stop_event.set()
            self.max_latency = max(self.max_latency, time.monotonic() - start_time)


def check_primary_keeps_role(command):
    """Sends `command` to the primary of a new cluster. A failover is the bug."""
    with create_cluster() as cluster:
        primary = cluster.get_primary(cluster.find_shard(0))
        initial_epochs = get_epochs(cluster)
        with LatencyMonitor(primary["address"]) as monitor:
            [reply] = execute_concurrently(primary["address"], [[command]])
            time.sleep(1.5)
        epochs = get_epochs(cluster)
        peak_mib = read_memory_mib(cluster.get_pid(primary["node"]))
    return (
        BUG_SHOWS if epochs != initial_epochs else PROMISE_HOLDS,
        f"epochs {initial_epochs} -> {epochs}, max_ping={monitor.max_latency * 1000:.0f} ms, "
        f"peak_resident={peak_mib} MiB, reply={repr(reply)[:80]}",
    )


def check_memory_limit(pipelines, memory_mib=512):
    """Sends `pipelines` concurrently to the primary. A resident size above `memory` is the bug."""
    with create_cluster("--memory", f"{memory_mib}MiB") as cluster:
        primary = cluster.get_primary(cluster.find_shard(0))
        replies = execute_concurrently(primary["address"], pipelines)
        time.sleep(2)
        peak_mib = read_memory_mib(cluster.get_pid(primary["node"]))
    return (
        BUG_SHOWS if peak_mib > memory_mib else PROMISE_HOLDS,
        f"connections={len(pipelines)} memory={memory_mib} MiB peak_resident={peak_mib} MiB, "
        f"replies={sorted({repr(reply)[:80] for reply in replies})}",
    )


def _create_crc64_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ (0x95AC9329AC4BC9B5 if value & 1 else 0)
        table.append(value)
    return table


_CRC64_TABLE = _create_crc64_table()


def encode_dump_payload(body, version=9):
    """Appends the RDB version and the CRC-64 to `body`, which starts with the RDB type."""
    content = body + struct.pack("<H", version)
    checksum = 0
    for byte in content:
        checksum = _CRC64_TABLE[(checksum ^ byte) & 0xFF] ^ checksum >> 8
    return content + struct.pack("<Q", checksum)


def encode_rdb_length(length):
    if length < 64:
        return bytes([length])
    if length < 16384:
        return struct.pack(">H", 0x4000 | length)
    return b"\x80" + struct.pack(">I", length)


def run_check(check_promise):
    exit_with_verdict(check_promise)
