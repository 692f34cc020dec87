"""Judges P4 and P5 from the files of a node, which it pauses for each sample.

As a program it follows one node across restarts, and prints one line per sample.
"""

import argparse
import fcntl
import os
import signal
import time
from collections import Counter, defaultdict
from pathlib import Path

from copy_directory import list_copy_directories, read_copy_snapshot

from harness import wait_until

# Each copy keeps this many released segments for reuse, whether or not it has leases.
RECYCLED_SEGMENT_COUNT = 2


class CopyMonitor:
    """Counts an obsolete file until it is deleted, once a lease has kept it.

    Any other obsolete file counts once it outlives a further checkpoint, so the result does not
    depend on the lease table being complete.
    """

    def __init__(self):
        self._checkpoint = None
        self._published_paths = set()
        self._obsolete_paths = set()
        self._retained_paths = set()
        self.counted_sizes = {}  # By path, in the last sample.

    def count_retained_bytes(self, snapshot):
        if snapshot.checkpoint != self._checkpoint:
            self._checkpoint = snapshot.checkpoint
            self._retained_paths |= self._obsolete_paths
        self._published_paths |= snapshot.checkpoint_paths | snapshot.leased_paths
        sizes = snapshot.unused_file_sizes
        segment_paths = {path for path in sizes if path.suffix == ".log"}
        self._obsolete_paths = segment_paths | (sizes.keys() & self._published_paths)
        self._retained_paths = (self._retained_paths | snapshot.leased_paths) & self._obsolete_paths
        released_paths = sorted((segment_paths & self._retained_paths) - snapshot.leased_paths)
        recycled_paths = set(released_paths[:RECYCLED_SEGMENT_COUNT])
        self.counted_sizes = {path: sizes[path] for path in self._retained_paths - recycled_paths}
        return sum(self.counted_sizes.values())


def is_process_paused(pid):
    """The io_uring workers are exempt: they create, rename and delete no file."""
    try:
        lines = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):
        return False
    return all("(iou-" in line or line.rpartition(") ")[2].startswith("T") for line in lines)


def wait_until_paused(pid):
    wait_until(lambda: is_process_paused(pid), f"process {pid} is paused", interval=0.001)


def read_paused_snapshots(pid, node_directory):
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until_paused(pid)
        return {
            directory: read_copy_snapshot(directory)
            for directory in list_copy_directories(node_directory)
            if (directory / "manifest").exists()
        }
    finally:
        os.kill(pid, signal.SIGCONT)


def read_node_pid(pid_file, node_directory):
    """Returns None unless that process has `node_directory` on its command line."""
    try:
        pid = int(pid_file.read_text())
        arguments = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    except (OSError, ValueError):
        return None
    return pid if bytes(node_directory) in arguments else None


def describe_counted_files(snapshots, copy_monitors):
    totals = Counter()
    for directory, snapshot in snapshots.items():
        for path, size in copy_monitors[directory].counted_sizes.items():
            state = "leased" if path in snapshot.leased_paths else "unleased"
            totals[f"{directory.name.rpartition('-')[0]}/{state}{path.suffix}"] += size
    return " ".join(f"{name}={size}" for name, size in sorted(totals.items()))


def describe_sample(pid, arguments, copy_monitors):
    start_time = time.monotonic()
    try:
        snapshots = read_paused_snapshots(pid, arguments.directory)
    except ProcessLookupError:
        return "the node exited during the sample"
    except AssertionError as error:
        return f"P4 violation: {error}"
    retained_bytes = sum(
        copy_monitors[directory].count_retained_bytes(snapshot)
        for directory, snapshot in snapshots.items()
    )
    verdict = "retained" if retained_bytes <= arguments.cap_bytes else "P5 violation:"
    pause_seconds = time.monotonic() - start_time
    files = describe_counted_files(snapshots, copy_monitors)
    return f"{verdict} {retained_bytes} bytes, paused for {pause_seconds:.3f} s {files}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the node's --data-dir")
    parser.add_argument("--pid-file", type=Path, required=True)
    parser.add_argument("--cap-bytes", type=int, required=True, help="the node's --lease-cap")
    parser.add_argument("--lock-file", type=Path, required=True, help="locked during a sample")
    parser.add_argument("--interval", type=float, default=3, help="in seconds")
    arguments = parser.parse_args()
    copy_monitors = defaultdict(CopyMonitor)
    while True:
        time.sleep(arguments.interval)
        with arguments.lock_file.open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if pid := read_node_pid(arguments.pid_file, arguments.directory):
                description = describe_sample(pid, arguments, copy_monitors)
                print(time.strftime("%T"), description, flush=True)


if __name__ == "__main__":
    main()
