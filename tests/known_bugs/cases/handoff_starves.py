"""C16 (a handoff waits for a long command) and C22 (no migration that never catches up).

Trigger: 16 clients keep running ZINTERCARD on two sorted sets of a million members, about a second
each, in a migrating slot. There is no fault. The control stops them when the migration starts.
Expected: the handoff waits for the commands that are running, and the migration finishes.
Actual: each hold ends after about 170 ms and new commands start, so the migration never finishes.
"""

import random
import re
import threading
import time

from migration_support import Cluster, find_tag, run_script
from verdict import IS_CONTROL

CLIENT_COUNT = 16
MEMBER_COUNT = 1_000_000
TIMEOUT_SECONDS = 100


def run_client(cluster, keys, stop, durations):
    with cluster.connect_to_primary(0) as connection:
        while not stop.is_set():
            start_time = time.monotonic()
            # Commands of equal duration would fall into phase and end together.
            limit = random.randrange(MEMBER_COUNT // 4, MEMBER_COUNT)
            if connection.execute_pipeline([("ZINTERCARD", 2, *keys, "LIMIT", limit)]) != [limit]:
                return  # The reply is MOVED after the handoff.
            durations.append(time.monotonic() - start_time)


def check_promise():
    with Cluster(3, 2) as cluster:
        keys = [find_tag(0, 999) + day for day in ("today", "yesterday")]
        cluster.load_commands(
            (
                (
                    "ZADD",
                    key,
                    *(
                        field
                        for index in range(first, first + 1000)
                        for field in (index, f"user{index}")
                    ),
                )
                for key in keys
                for first in range(0, MEMBER_COUNT, 1000)
            ),
            10,
        )
        stop, durations = threading.Event(), []
        threads = [
            threading.Thread(target=run_client, args=(cluster, keys, stop, durations), daemon=True)
            for _ in range(CLIENT_COUNT)
        ]
        for thread in threads:
            thread.start()
            time.sleep(0.3)
        start_time = time.monotonic()
        operation = cluster.call_seed("MIGRATE", "0-999", 1)
        if IS_CONTROL:
            stop.set()
        while operation["state"] != "succeeded" and time.monotonic() - start_time < TIMEOUT_SECONDS:
            time.sleep(0.5)
            operation = cluster.get_operation(operation["id"])
        elapsed_seconds = time.monotonic() - start_time
        stop.set()
        for thread in threads:
            thread.join()
        holds = [
            int(duration) // 1000
            for name in cluster.node_names
            for duration in re.findall(
                r"resumed slots \S+ after a hold of (\d+) us", cluster.read_log(name)
            )
        ]
        durations.sort()
        return operation["state"] != "succeeded", (
            f"after {elapsed_seconds:.0f} s the migration is {operation['state']} with detail "
            f"{operation['detail']!r}; {len(holds)} holds timed out (longest "
            f"{max(holds, default=0)}"
            f" ms); {len(durations)} commands, median {durations[len(durations) // 2]:.2f} s, "
            f"longest {durations[-1]:.2f} s"
        )


run_script(check_promise)
