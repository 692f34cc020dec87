"""A copy on a disk with intermittent I/O errors is never resynced or moved.

Promise: D11 (a failing copy is resynced; a failing disk raises `disk_failed` and its copies move),
M11.
Trigger: 20% of the reads, writes and syncs of the replica n3 fail with EIO. A fourth node is free.
With `--control` all of them fail, so the errors are not intermittent.
Expected: n3 raises `disk_failed` within about `repair-delay`, and the copy is rebuilt on n4.
Actual: the copy is reopened indefinitely, no condition is raised, and the shard keeps two voters.
Requires root, cc and libfuse3-dev.
"""

import os
import subprocess
import time
from pathlib import Path

from cluster_support import Cluster, run_command, run_main, try_command, wait_until
from sole_voter_cluster import get_copy_address, write_keys
from verdict import IS_CONTROL

ERROR_PERCENT = 100 if IS_CONTROL else int(os.environ.get("ERROR_PERCENT", 20))
REPAIR_DELAY_SECONDS = 20
REPAIR_TIMEOUT = int(os.environ.get("REPAIR_TIMEOUT", 150))


def mount_failing_disk(cluster, node):
    """Mounts it under the data directory of `node`. Returns the path whose existence
    enables errors."""
    paths = [cluster.directory / f"{node}{suffix}" for suffix in (".backing", "", ".failing")]
    backing_directory, mount_point, flag_path = paths
    backing_directory.mkdir()
    mount_point.mkdir()
    program = cluster.directory / "failing_file_system"
    run_command(
        "cc",
        "-O1",
        "-I/usr/include/fuse3",
        Path(__file__).with_name("failing_file_system.c"),
        "-lfuse3",
        "-o",
        program,
    )
    process = subprocess.Popen([program, *paths, str(ERROR_PERCENT)], stderr=subprocess.DEVNULL)
    cluster.mounts.callback(process.wait)
    cluster.mounts.callback(process.kill)
    cluster.mounts.callback(subprocess.run, ["umount", "-l", mount_point])
    wait_until(lambda: os.path.ismount(mount_point), f"{mount_point} is mounted", 15)
    return flag_path


def run_test():
    with Cluster(
        10600, ["--repair-delay", f"{REPAIR_DELAY_SECONDS}s", "--segment-size", "4MiB"]
    ) as cluster:
        flag_path = mount_failing_disk(cluster, "n3")
        cluster.start_all()
        cluster.start_node("n4")
        cluster.move_primary("n1")
        address = get_copy_address(cluster, "n1")
        write_keys(address, "key", 30_000)
        flag_path.touch()
        start_time = time.monotonic()
        while (elapsed := time.monotonic() - start_time) < REPAIR_TIMEOUT:
            for _ in range(20):
                try_command(address, "INCR", "counter")
                time.sleep(0.05)
            if cluster.get_copies(node="n1").get("n4", {}).get("role") in ("replica", "primary"):
                return False, f"the copy was rebuilt on n4 after {elapsed:.0f} s"
        print(cluster.run_admin_command("status").stdout)
        log = cluster.read_log("n3")
        return True, (
            f"not repaired after {REPAIR_TIMEOUT} s with repair-delay {REPAIR_DELAY_SECONDS} s; "
            f"the copy "
            f"failed {log.count('shard 0: copy /')} times; disk_failed was raised "
            f"{log.count('disk_failed raised')} times; conditions: "
            f"{cluster.get_status()['conditions']}"
        )


run_main(run_test)
