"""A primary that gets ENOSPC while blocks are free refuses writes and never hands over.

Promises: L12, "Data-adding writes are refused only if no handover helps a full primary"; L11; G14.
Trigger: the file system of the primary runs out of inodes. Both replicas have empty disks.
Expected: the primary hands over, and writes resume within about 5 s.
Actual: every write gets "ERR the disk is nearly full" until an operator runs `pinkv failover`.
Control: --control uses up the blocks of that file system instead.

It needs root, for loop mounts.
"""

import errno
import itertools
import os
import pathlib
import time

from harness.resp import ClusterClient, ReplyError
from storage_cluster import Cluster, run_main

DURATION = 40
MAX_OUTAGE_SECONDS = 15


def fill_file_system(mount_point, file_bytes):
    """Creates files of `file_bytes` until ENOSPC."""
    try:
        for index in itertools.count():
            with pathlib.Path(mount_point / f"filler-{index}").open("wb") as file:
                if file_bytes:
                    os.posix_fallocate(file.fileno(), 0, file_bytes)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def check_handover(is_control):
    flags = ["--segment-size", "2MiB", "--checkpoint-interval", "2s"]
    with Cluster(13360, flags, file_system="ext4", disk_mib=150) as cluster:
        client = ClusterClient(cluster.get_seeds(), timeout=10)
        client.execute_command("SET", "key", "value")
        primary = cluster.get_primary()["node"]
        fill_file_system(cluster.get_mount_point(primary), 1 << 20 if is_control else 0)
        last_success_time = time.monotonic()
        deadline = last_success_time + DURATION
        outage_seconds, last_error = 0.0, None
        while time.monotonic() < deadline:
            previous_time = last_success_time
            try:
                client.execute_command("SET", "key", "value")
                last_success_time = time.monotonic()
            except (ReplyError, OSError) as error:
                last_error = error
            outage_seconds = max(outage_seconds, time.monotonic() - previous_time)
            time.sleep(0.05)
        evidence = (
            f"longest write outage: {outage_seconds:.1f} of {DURATION} s; last error: "
            f"{last_error!r}; "
            f"primary before: {primary}, after: {cluster.get_primary()['node']}"
        )
        if outage_seconds <= MAX_OUTAGE_SECONDS:
            return 0, evidence
        failover_code = cluster.run_admin_command("failover", "--shard", 0).returncode
        [reply] = cluster.connect_to_primary().execute_pipeline([("SET", "key", "value")])
        return (
            1,
            f"{evidence}; a manual failover exits with {failover_code}, and SET then gets "
            f"{reply!r}",
        )


if __name__ == "__main__":
    run_main(check_handover)
