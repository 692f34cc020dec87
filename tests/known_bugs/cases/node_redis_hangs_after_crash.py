"""Promise: with the documented settings, node-redis finds the new primary after a crash, and
follows the redirects of later planned moves.

Trigger: a node is killed and stays down. Later, a slot migrates between two healthy shards.
Expected: every client writes every key again. Actual: between the election and the demotion,
CLUSTER SLOTS lists the dead primary as a replica. A client that refreshes then waits for a
connection to it without end, and so does each request that later gets MOVED, with no error.
The control stops the node with SIGTERM.
"""

import signal
import subprocess
import threading
import time
from pathlib import Path

from multi_host_cluster import MultiHostCluster, find_hash_tag, mount_disks, run_script, wait_until
from slot_support import find_shard, migrate_slot

CLIENT_PATH = Path(__file__).parents[1] / "support/node_redis_writers.mjs"
PROCESS_COUNT, CLIENTS_PER_PROCESS = 4, 6
SHARD_COUNT = 6
SLOTS_PER_SHARD = 16384 // SHARD_COUNT
KEYS = [
    find_hash_tag(index * SLOTS_PER_SHARD + 10, (index + 1) * SLOTS_PER_SHARD - 10)
    for index in range(SHARD_COUNT)
]
TIMEOUT_SECONDS = 20
ROUND_COUNT = 3


def run_round(arguments):
    """Returns the last outcome of each (process, client, key) that has stopped succeeding."""
    disks = mount_disks({f"n{index}": 4096 for index in range(1, 5)})
    with MultiHostCluster(
        4, SHARD_COUNT, {"--segment-size": "4MiB"}, prepare_node=disks
    ) as cluster:
        success_times, outcomes = {}, {}

        def read_outcomes(process_index, process):
            for line in process.stdout:
                client, key, outcome = line.strip().split(" ", 2)
                outcomes[process_index, client, key] = outcome
                if outcome == "ok":
                    success_times[process_index, client, key] = time.monotonic()

        def list_stalled_writers():
            start_time = time.monotonic() + 0.5
            while True:
                stalled = [name for name, end in success_times.copy().items() if end < start_time]
                if not stalled or time.monotonic() > start_time + TIMEOUT_SECONDS:
                    return {name: outcomes[name] for name in stalled}
                time.sleep(0.2)

        command = ["node", CLIENT_PATH, ",".join(cluster.get_seeds()), str(CLIENTS_PER_PROCESS)]
        processes = [
            subprocess.Popen([*command, *KEYS], stdout=subprocess.PIPE, text=True)
            for _ in range(PROCESS_COUNT)
        ]
        try:
            for entry in enumerate(processes):
                threading.Thread(target=read_outcomes, args=entry, daemon=True).start()
            writer_count = PROCESS_COUNT * CLIENTS_PER_PROCESS * len(KEYS)
            wait_until(lambda: len(success_times) == writer_count, "every client has written")
            primary = cluster.get_primary(find_shard(cluster, KEYS[0]))["node"]
            cluster.kill_node(primary, signal.SIGTERM if arguments.control else signal.SIGKILL)
            time.sleep(8)
            migrate_slot(cluster, KEYS[-1])
            return list_stalled_writers()
        finally:
            for process in processes:
                process.kill()


def check_promise(arguments):
    for round_number in range(1, ROUND_COUNT + 1):
        if stalled := run_round(arguments):
            clients = {name[:2] for name in stalled}
            return True, (
                f"round {round_number}: {len(clients)} of {PROCESS_COUNT * CLIENTS_PER_PROCESS} "
                f"clients had no successful INCR of some key for {TIMEOUT_SECONDS} s after the "
                f"migration; their last outcomes: {stalled}"
            )
    return False, f"every client followed the migration in {ROUND_COUNT} rounds"


run_script(check_promise)
