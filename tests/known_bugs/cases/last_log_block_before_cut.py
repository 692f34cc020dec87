"""One flipped bit in the last log block of a quiet shard closes the copy, although the checkpoint
covers it.

Promise: docs/damage.md, "A restart ... skips log blocks before the checkpoint" (bug 38).
Trigger: the shard is idle and checkpointed. One bit flips in the last written log block of n2 and
n3. `--control` flips a bit in the preceding block instead. `--scrub` lets the scrubber find the
damage first. `--all` also damages n1. `--header` damages the segment header instead.
"""

import os
import pathlib
import struct
import sys
import time

from cluster_support import Cluster, run_main, try_command
from sole_voter_cluster import get_copy_address, measure_time_until_writable
from verdict import IS_CONTROL


def flip_log_bit(cluster, node):
    path = max(
        (cluster.directory / node / "data").glob("shard-*/*.log"),
        key=lambda path: b"marker" in path.read_bytes(),
    )
    content = path.read_bytes()
    indexes = [
        index
        for index in range(len(content) // 4096)
        if struct.unpack_from("<H", content, index * 4096 + 8)[0]
    ]
    index = 0 if "--header" in sys.argv else indexes[-2 if IS_CONTROL else -1]
    with pathlib.Path(path).open("r+b") as file:
        os.pwrite(file.fileno(), bytes([content[index * 4096 + 13] ^ 1]), index * 4096 + 13)
        os.fsync(file.fileno())
    print(node, path.name, "block", index, "of", indexes[-1])


def run_test():
    is_scrubbed = "--scrub" in sys.argv
    with Cluster(
        10100, ["--checkpoint-interval", "1s", *(["--scrub-interval", "1s"] * is_scrubbed)]
    ) as cluster:
        cluster.start_all()
        address = get_copy_address(cluster, "n1")
        for index in range(20):
            assert try_command(address, "SET", f"key{index}", "marker") == "OK"
        time.sleep(4)
        for node in ("n1", "n2", "n3") if "--all" in sys.argv else ("n2", "n3"):
            flip_log_bit(cluster, node)
        time.sleep(3 * is_scrubbed)
        for node in ("n1", "n2", "n3"):
            cluster.send_signal(node, 19)
        for node in ("n1", "n2", "n3"):
            cluster.kill_process(node)
        for node in ("n1", "n2", "n3"):
            cluster.start_node(node)
        elapsed, reply = measure_time_until_writable(address, 12)
        errors = [
            line[-230:]
            for node in ("n2", "n3")
            for line in cluster.read_log(node).splitlines()
            if "checkpoint's cut" in line
        ][:1]
        closed_count = len(list(cluster.directory.glob("n*/data/*damaged*")))
        return (
            elapsed is None or closed_count > 0,
            f"SET: {reply}; closed copies: {closed_count}; {errors}",
        )


run_main(run_test)
