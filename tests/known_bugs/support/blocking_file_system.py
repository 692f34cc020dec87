"""A disk whose reads and writes can hang: ext4 on a loop device over blocking_file_system.c.

Requires cc and libfuse3-dev.
"""

import os
import subprocess
from pathlib import Path

from cluster_support import run_command, wait_until


def mount_blocking_disk(cluster, name):
    """Mounts it under the data directory of node `name`. Returns a function that starts
    the hang."""
    paths = [cluster.directory / f"{name}{suffix}" for suffix in (".backing", ".fuse", ".blocked")]
    backing_directory, mount_point, flag_path = paths
    backing_directory.mkdir()
    mount_point.mkdir()
    program = cluster.directory / f"{name}.program"
    run_command(
        "cc",
        "-O1",
        "-I/usr/include/fuse3",
        Path(__file__).with_suffix(".c"),
        "-lfuse3",
        "-o",
        program,
    )
    process = subprocess.Popen([program, *paths], stderr=subprocess.DEVNULL)
    cluster.mounts.callback(process.wait)
    cluster.mounts.callback(process.kill)
    cluster.mounts.callback(subprocess.run, ["umount", "-l", mount_point])
    wait_until(lambda: os.path.ismount(mount_point), f"{mount_point} is mounted", 15)
    cluster.mount_loop_device(name, image_directory=mount_point)
    cluster.cleanups.callback(flag_path.unlink, missing_ok=True)

    def start_hang():
        # The freeze leaves no dirty page, so a sync(2) of another process does not hang too.
        cluster.freeze_disk(name)
        flag_path.touch()

    return start_hang
