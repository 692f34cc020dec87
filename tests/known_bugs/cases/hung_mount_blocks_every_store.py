"""Promise: the archive copies each shard's log to its URL every 1.5 s, and `archive start --wait`
returns once that is restorable (docs/archive.md).

Trigger: the server of a file:// mount is gone, so every call blocks, as with NFS's default `hard`.
The script stands in for that with FIFOs. After 80 s the operator moves the archive to a
healthy URL. Many shards only shorten the time to the limit.
Expected: the new archive becomes restorable. Actual: each abandoned call keeps one of the 256
threads that all stores share, so the nodes never reach the new URL. The control blocks nothing.
"""

import os
import subprocess
import time
from contextlib import suppress

from multi_host_cluster import log_message, run_script
from object_store_support import create_cluster, create_directory

NODE_FLAGS = {"--memory": "2GiB", "--segment-size": "1MiB"}


def block_reads(directory):
    """Each request starts with a read of one of these two objects, which now never returns."""
    for name in ("pinkv-archive", "promotion"):
        os.mkfifo(directory / "fifo")
        (directory / "fifo").replace(directory / name)


def check_promise(arguments):
    old_directory, new_directory = create_directory(), create_directory()
    with create_cluster(arguments.shards, NODE_FLAGS) as cluster:
        cluster.run_admin_command("archive", "start", "--url", f"file://{old_directory}", "--wait")
        if not arguments.control:
            block_reads(old_directory)
        for _ in range(8):
            time.sleep(10)
            log_message([cluster.read_process_status(name)["Threads"] for name in cluster.seeds])
        cluster.run_admin_command("archive", "stop")
        start = cluster.start_admin_command(
            "start", "archive", "start", "--url", f"file://{new_directory}", "--wait"
        )
        with suppress(subprocess.TimeoutExpired):
            start.wait(30)
        log_message(cluster.read_log("start")[-600:])
        shard_count = len(list(new_directory.glob("shards/*/log")))
        return start.poll() != 0, (
            f"exit code {start.poll()} within 30 s; {shard_count} of {arguments.shards} shards "
            "have log at the new URL"
        )


run_script(check_promise, lambda parser: parser.add_argument("--shards", type=int, default=144))
