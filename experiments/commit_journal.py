"""Compares one log per copy with one journal per node under an IOPS cap. Needs root and cgroup v1.

It models only the disk: Poisson arrivals of 300-byte records, and durable direct writes over
written blocks at a fixed interval that keeps the node within WRITES_PER_SECOND.
See journal/commit-journal.md.
"""

import mmap
import os
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

IOPS_CAP = 3000
# A durable write takes up to two operations, and a fifth of the cap is left for other work.
WRITES_PER_SECOND = 1200
RECORDS_PER_COPY_SECOND = 8300
RECORD_BYTES = 300
BLOCK_BYTES = 4096
FILE_BYTES = 8 << 20
DURATION_SECONDS = 2
CGROUP_ROOT = Path("/sys/fs/cgroup/blkio")


def run_log(cgroup: Path, record_rate: float, interval: float, seed: int) -> list[float]:
    """Returns each record's time from arrival to durability."""
    generator = random.Random(seed)
    memory = memoryview(mmap.mmap(-1, FILE_BYTES))
    with tempfile.NamedTemporaryFile() as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    os.pwrite(descriptor, memory, 0)
    (cgroup / "cgroup.procs").write_text(str(os.getpid()))
    time.sleep(0.5 + generator.random() * interval)
    latencies: list[float] = []
    offset = 0
    next_arrival = start_time = time.monotonic()
    while (now := time.monotonic()) < start_time + DURATION_SECONDS:
        arrivals = []
        while next_arrival <= now:
            arrivals.append(next_arrival)
            next_arrival += generator.expovariate(record_rate)
        size = -(-len(arrivals) * RECORD_BYTES // BLOCK_BYTES) * BLOCK_BYTES
        offset = 0 if offset + size > FILE_BYTES else offset
        offset += os.pwrite(descriptor, memory[:size], offset)
        end_time = time.monotonic()
        latencies += (end_time - arrival for arrival in arrivals)
        time.sleep(max(0, now + interval - end_time))
    os.close(descriptor)
    return latencies


def measure_layout(cgroup: Path, copy_count: int, log_count: int, interval: float) -> None:
    record_rate = RECORDS_PER_COPY_SECOND * copy_count / log_count
    with ProcessPoolExecutor(log_count) as pool:
        logs = pool.map(partial(run_log, cgroup, record_rate, interval), range(log_count))
        latencies = sorted(latency for log in logs for latency in log)
    p50, p99 = (1000 * latencies[len(latencies) * percent // 100] for percent in (50, 99))
    layout = f"{copy_count} copies, {log_count} logs, {1000 * interval:.1f} ms"
    print(f"{layout}: p50 {p50:.1f}, p99 {p99:.1f} ms")


def main() -> None:
    cgroup = Path(tempfile.mkdtemp(prefix="pinkv-", dir=CGROUP_ROOT))
    try:
        device = Path(tempfile.gettempdir()).stat().st_dev
        limit = f"{os.major(device)}:{os.minor(device)} {IOPS_CAP}"
        (cgroup / "blkio.throttle.write_iops_device").write_text(limit)
        for copy_count in (4, 12):
            measure_layout(cgroup, copy_count, copy_count, 0.001)
            for log_count in (copy_count, 1):
                measure_layout(cgroup, copy_count, log_count, log_count / WRITES_PER_SECOND)
    finally:
        cgroup.rmdir()


if __name__ == "__main__":
    main()
