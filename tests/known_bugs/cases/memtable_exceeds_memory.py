"""Concurrent multi-member ZADDs keep the primary's memtable from rotating, so it outgrows `memory`.

Promise: O7, "Resident size stays 24 MiB plus 1% below `memory`, brief bursts excepted".
Trigger: CLIENT_COUNT connections each send one ZADD of BATCH_SIZE new members at a time. No fault.
Expected: the resident size of every node stays below `memory`, apart from brief bursts.
Actual: the primary grows to a multiple of `memory` until a checkpoint freezes the memtable.
Control: --control sends 100 members per ZADD.

The variables CLIENT_COUNT, BATCH_SIZE, MEMORY_MIB and DURATION override the defaults.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.resp import Connection, ReplyError, encode_request
from storage_cluster import Cluster, run_main

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 32))
BATCH_SIZE = int(os.environ.get("BATCH_SIZE", 10000))
MEMORY_MIB = int(os.environ.get("MEMORY_MIB", 256))
DURATION = int(os.environ.get("DURATION", 45))
SAMPLE_INTERVAL = 0.25
MAX_BURST_SECONDS = 5


def get_resident_mib(process):
    page_count = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE") >> 20


def add_members(address, key, batch_size, deadline):
    pairs = [
        part for index in range(batch_size) for part in (index * 7919 % 100003, b"######%d" % index)
    ]
    template = encode_request("ZADD", key, *pairs)
    batch_count = 0
    with Connection(address) as connection:
        while time.monotonic() < deadline:
            connection.socket.sendall(template.replace(b"######", b"%06d" % batch_count))
            if isinstance(reply := connection.read_reply(), ReplyError):
                raise reply
            batch_count += 1
    return batch_count * batch_size


def check_resident_size(is_control):
    with (
        Cluster(13200, ["--memory", f"{MEMORY_MIB}MiB"]) as cluster,
        ThreadPoolExecutor(CLIENT_COUNT) as pool,
    ):
        primary = cluster.get_primary()
        deadline = time.monotonic() + DURATION
        batch_size = 100 if is_control else BATCH_SIZE
        futures = [
            pool.submit(add_members, primary["address"], f"board:{index}", batch_size, deadline)
            for index in range(CLIENT_COUNT)
        ]
        peak_mib = dict.fromkeys(cluster.names, 0)
        last_time_within_limit = time.monotonic()
        excess_seconds = 0.0
        while (now := time.monotonic()) < deadline:
            sizes = {name: get_resident_mib(cluster.processes[name]) for name in cluster.names}
            peak_mib = {name: max(peak_mib[name], size) for name, size in sizes.items()}
            if max(sizes.values()) <= MEMORY_MIB:
                last_time_within_limit = now
            excess_seconds = max(excess_seconds, now - last_time_within_limit)
            time.sleep(SAMPLE_INTERVAL)
        errors = [error for future in futures if (error := future.exception())]
        index_mib = cluster.get_primary()["index_memory_bytes"] >> 20
        evidence = (
            f"memory is {MEMORY_MIB} MiB; peak resident MiB: {peak_mib}, primary: "
            f"{primary['node']}; "
            f"longest period above memory: {excess_seconds:.1f} s; indexes: {index_mib} MiB; "
            f"client errors: {errors[:1]}"
        )
        return (1 if excess_seconds > MAX_BURST_SECONDS else 2 if errors else 0), evidence


if __name__ == "__main__":
    run_main(check_resident_size)
