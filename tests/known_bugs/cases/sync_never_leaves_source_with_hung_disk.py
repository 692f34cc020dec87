"""A full sync waits forever for a source whose disk hangs.

Promises (L1, O13, B10): a checkpoint lease expires after 60 s without progress and the receiver
retries; replace-node moves every copy.

Trigger: during `replace-node n3 n4`, the disk of the sync's source (replica n2) stops completing
reads and writes. The primary n1 and the replica n3 stay healthy, and could both be the source.

Expected: the attempt fails after at most 60 s, and the sync continues from another copy.
Actual: the sync stays `running` at the same byte count, with an empty detail, and the lease stays.

--control omits the disk hang. --pause stops the whole source process instead, and passes.
Needs root, cc and libfuse3-dev.
"""

import os
import signal
import sys
import time

from blocking_file_system import mount_blocking_disk
from cluster_support import Cluster, log_event, run_main, try_command, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL

# The lease timeout (60 s) and the delay before another source is used (30 s), with a margin.
STALL_LIMIT_SECONDS = 140


def get_sync(cluster):
    return next(
        entry for entry in cluster.get_status("n1")["operations"] if entry["type"] == "sync"
    )


def run_scenario():
    flags = ["--memory", "256MiB", "--segment-size", "2MiB", "--max-transfer-rate", "5MB"]
    with Cluster(11200, node_flags=flags) as cluster:
        start_hang = mount_blocking_disk(cluster, "n2")
        cluster.start_all()
        cluster.move_primary("n1")
        primary = cluster.get_copies()["n1"]["address"]
        with Connection(primary) as connection:
            for first_index in range(0, 12_000, 100):
                connection.execute_pipeline(
                    ("SET", f"key{first_index + offset}", os.urandom(4000)) for offset in range(100)
                )
                connection.execute_command("WAIT", 2, 5000)
        cluster.start_node("n4")
        cluster.wait_until_healthy()
        wait_until(
            lambda: cluster.run_admin_command("replace-node", "n3", "n4").returncode == 0,
            "replace-node starts",
        )
        wait_until(
            lambda: any(
                entry["type"] == "sync" for entry in cluster.get_status("n1")["operations"]
            ),
            "the sync starts",
        )
        wait_until(lambda: get_sync(cluster)["bytes_done"] > 12e6, "the sync has copied 12 MB")
        if get_sync(cluster)["source_node"] != "n2":
            raise RuntimeError(f"unexpected source: {get_sync(cluster)}")
        if "--pause" in sys.argv:
            cluster.send_signal("n2", signal.SIGSTOP)
        elif not IS_CONTROL:
            start_hang()
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < STALL_LIMIT_SECONDS:
            reply = try_command(primary, "INCR", "counter", timeout=10)
            sync = get_sync(cluster)
            summary = {
                key: sync[key]
                for key in (
                    "state",
                    "attempt",
                    "source_node",
                    "bytes_done",
                    "bytes_total",
                    "detail",
                )
            }
            if isinstance(reply, int) and reply % 15 == 1:
                log_event(summary)
            if sync["state"] == "succeeded":
                return False, f"the sync ended after {elapsed_seconds:.0f} s: {summary}"
            time.sleep(1)
        print(cluster.run_admin_command("status").stdout)
        leases = [
            lease for lease in cluster.get_status("n1")["leases"] if lease["type"] == "checkpoint"
        ]
        return sync[
            "source_node"
        ] == "n2", f"after {elapsed_seconds:.0f} s: {summary}; leases: {leases}"


run_main(run_scenario)
