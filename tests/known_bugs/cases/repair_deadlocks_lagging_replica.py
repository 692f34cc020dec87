"""Promise: damage is repaired while serving, without an operator.

Trigger: a replica restarts with a backlog of writes to a large hash. While it catches up, one bit
flips in each of a few range files that it has just written. The other two copies are intact.
Expected: the replica repairs the files, or is replaced, and the shard has three current voters.
Actual: the replica never applies another record. The damaged runs block its merges, the applier
waits for fewer runs, and the repair waits for the applier. The control flips no bit.
"""

import time

from multi_host_cluster import MultiHostCluster, log_message, run_script
from range_damage import damage_new_files, write_fields

BACKLOG_MIB = 120
STALL_TIMEOUT_SECONDS = 30
ROUND_COUNT = 3
LAST_ROUND_START_SECONDS = 130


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
