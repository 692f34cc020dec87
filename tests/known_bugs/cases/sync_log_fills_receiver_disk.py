"""B5 and B11: a slow or retrying sync stays under the cap and does not fill a disk.

Trigger: n4 has a 500 MiB disk (tmpfs; needs root) and lease-cap = 100MB. It receives a sync of a
40 MB shard at 1 MB/s, while a client keeps overwriting 10 of its keys at up to 20 MB/s. The control
transfers at 20 MB/s.
Expected: the log that is kept for the sync stays under the cap, or the sync is aborted and retried.
Actual: the receiver keeps the whole log since it joined, which no cap counts. Its disk fills, and
its healthy replica of another shard is demoted.
"""

import contextlib
import os
import threading
import time

from harness.resp import ClusterClient
from migration_support import FINISHED_STATES, MIB, Cluster, find_tag, run_script
from verdict import IS_CONTROL

CAP_BYTES = 100_000_000
LIVE_BYTES = 40_000_000
VALUE_BYTES = 200_000
WRITE_BYTES_PER_SECOND = 20_000_000
LOAD_SECONDS = 70
RECOVERY_SECONDS = 60


def overwrite_keys(cluster, tag, stop):
    value, start_time, write_count = os.urandom(VALUE_BYTES), time.monotonic(), 0
    with ClusterClient(cluster.get_seeds()) as client:
        while not stop.wait(
            start_time + write_count * VALUE_BYTES / WRITE_BYTES_PER_SECOND - time.monotonic()
        ):
            write_count += 1
            with contextlib.suppress(OSError):
                client.execute_command("SET", f"{tag}hot{write_count % 10}", value)


def check_promise():
    settings = {
        "segment-size": "4MiB",
        "lease-cap": f"{CAP_BYTES}B",
        "max-transfer-rate": "20MB" if IS_CONTROL else "1MB",
    }
    with Cluster(4, 2, settings, disk_sizes={"n4": 500 * MIB}) as cluster:
        shards = cluster.get_status()["shards"]
        moved = next(shard for shard in shards if "n4" not in shard["placement"])
        other = shards[1 - moved["id"]]
        old_node = next(name for name in moved["placement"] if name not in other["placement"])
        tag = find_tag(*moved["slots"][0])
        cluster.load_commands(
            (
                ("SET", f"{tag}{index}", os.urandom(VALUE_BYTES))
                for index in range(LIVE_BYTES // VALUE_BYTES)
            ),
            10,
        )
        stop = threading.Event()
        writer = threading.Thread(target=overwrite_keys, args=(cluster, tag, stop), daemon=True)
        writer.start()
        operation = cluster.call_seed("REPLACE-NODE", old_node, "n4")
        start_time = time.monotonic()
        max_log_bytes = max_lease_bytes = 0
        was_disk_full = was_demoted = False
        with ClusterClient(cluster.get_seeds()) as client:
            while (
                operation["state"] not in FINISHED_STATES
                and time.monotonic() - start_time < LOAD_SECONDS + RECOVERY_SECONDS
            ):
                time.sleep(1)
                client.execute_command("DEL", find_tag(*other["slots"][0]))
                client.execute_command("INCR", find_tag(*other["slots"][0]))
                if was_demoted or time.monotonic() - start_time > LOAD_SECONDS:
                    stop.set()
                status = cluster.get_status()
                operation = cluster.get_operation(operation["id"])
                max_log_bytes = max(
                    max_log_bytes, cluster.measure_file_bytes("n4", f"shard-{moved['id']}-*/*.log")
                )
                max_lease_bytes = max(max_lease_bytes, status["nodes"][3]["lease_bytes"])
                was_disk_full |= status["nodes"][3]["disk_full"]
                was_demoted |= was_disk_full and any(
                    copy["node"] == "n4" and copy["role"] == "learner"
                    for copy in status["shards"][other["id"]]["copies"]
                )
        stop.set()
        writer.join()
        print(cluster.run_admin_command("status").stdout)
        return was_disk_full, (
            f"the receiver kept up to {max_log_bytes} bytes of log (cap {CAP_BYTES}, its "
            f"lease_bytes "
            f"at most {max_lease_bytes}); disk_full={was_disk_full}; its other copy "
            f"demoted={was_demoted}; after {time.monotonic() - start_time:.0f} s the replacement "
            f"is "
            f"{operation['state']} {operation['detail']!r}"
        )


run_script(check_promise)
