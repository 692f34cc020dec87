"""Promise: damage is repaired while serving, without an operator.

Trigger: a replica restarts with a backlog of writes to a large hash. While it catches up, one bit
flips in each of a few range files that it has just written. The other two copies are intact.
Expected: the replica repairs the files, or is replaced, and the shard has three current voters.
Actual: the replica never applies another record. The damaged runs block its merges, the applier
waits for fewer runs, and the repair waits for the applier. The control flips no bit.
"""

import random
import time
from contextlib import suppress

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, flip_bits, log_message, run_script

BACKLOG_MIB = 120
DAMAGED_FILE_COUNT = 12
DAMAGE_INTERVAL_SECONDS = 0.15
STALL_TIMEOUT_SECONDS = 30
ROUND_COUNT = 3
LAST_ROUND_START_SECONDS = 130


def write_fields(cluster, size_mib):
    with cluster.connect_to_primary(0) as connection:
        for _ in range(size_mib * 5):
            pairs = [(random.random(), random.randbytes(1000)) for _ in range(200)]
            fields = [part for pair in pairs for part in pair]
            while isinstance(connection.execute_pipeline([("HSET", "h", *fields)])[0], ReplyError):
                time.sleep(0.1)


def damage_new_files(directory, known_paths):
    """Flips one bit in each of DAMAGED_FILE_COUNT complete range files outside `known_paths`."""
    damaged_count, deadline = 0, time.monotonic() + 15
    while damaged_count < DAMAGED_FILE_COUNT and time.monotonic() < deadline:
        time.sleep(DAMAGE_INTERVAL_SECONDS)
        with suppress(FileNotFoundError, IndexError, ValueError):
            # The newest file may still be incomplete.
            path = sorted(directory.glob("*.range"), key=lambda item: item.stat().st_mtime)[-2]
            if path not in known_paths:
                flip_bits(path, path.stat().st_size // 2)
                known_paths.add(path)
                damaged_count += 1
    return damaged_count


def wait_for_catch_up(cluster, node):
    """Returns None once all copies are current voters, or the status after a stall of `node`."""
    progress, progress_time = None, time.monotonic()
    while True:
        status = cluster.get_status()
        copies = status["shards"][0]["copies"]
        addresses = [copy.get("applied_address", 0) for copy in copies]
        if status["healthy"] and max(addresses) - min(addresses) < 4096:
            return None
        current = [(c["id"], c.get("applied_address")) for c in copies if c["node"] == node]
        if current != progress:
            progress, progress_time = current, time.monotonic()
        if time.monotonic() - progress_time > STALL_TIMEOUT_SECONDS:
            return status
        time.sleep(1)


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--memory": "48MiB", "--segment-size": "1MiB"}) as cluster:
        write_fields(cluster, 10)
        deadline = time.monotonic() + LAST_ROUND_START_SECONDS
        for _ in range(1 if arguments.control else ROUND_COUNT):
            if time.monotonic() > deadline:
                break
            node = cluster.get_copies(0, "replica")[0]["node"]
            directory = cluster.get_copy_directory(node, 0)
            cluster.kill_node(node)
            write_fields(cluster, BACKLOG_MIB)
            known_paths = set(directory.glob("*.range"))
            cluster.start_node(node)
            damaged_count = 0 if arguments.control else damage_new_files(directory, known_paths)
            log_message(f"flipped one bit in each of {damaged_count} files on {node}")
            if status := wait_for_catch_up(cluster, node):
                [copy] = (c for c in status["shards"][0]["copies"] if c["node"] == node)
                details = [c["detail"] for c in status["conditions"] if c["name"] == "damaged_file"]
                return True, (
                    f"after {damaged_count} flipped bits, the {copy['role']} on {node} stayed at "
                    f"applied_address={copy['applied_address']} of {copy['end_address']} for "
                    f"{STALL_TIMEOUT_SECONDS} s; conditions: {details}"
                )
        return False, "the replica caught up"


run_script(check_promise)
