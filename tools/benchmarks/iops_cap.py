"""Commit latency when the copies of a node share an IOPS cap. Needs root and cgroup v1."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from benchmarks.comparison import STRING_FLAGS, format_samples
from benchmarks.systems import Environment, start_system

WRITE_IOPS_CAP = 3000
WRITES_PER_SHARD_SECOND = 8300
CGROUP_ROOT = Path("/sys/fs/cgroup/blkio")


def _limit_write_iops(resources: ExitStack, pid: int, directory: Path) -> None:
    """`resources` removes the cgroup, so it must outlive the process."""
    cgroup = Path(tempfile.mkdtemp(prefix="pinkv-", dir=CGROUP_ROOT))
    resources.callback(cgroup.rmdir)
    device = directory.stat().st_dev
    limit = f"{os.major(device)}:{os.minor(device)} {WRITE_IOPS_CAP}"
    (cgroup / "blkio.throttle.write_iops_device").write_text(limit)
    (cgroup / "cgroup.procs").write_text(str(pid))


def measure_iops_cap(environment: Environment, specification: str) -> Iterator[str]:
    """One copy that takes the writes of several has the disk pattern of a shared journal."""
    if not os.access(CGROUP_ROOT, os.W_OK):
        yield f"skipped: {CGROUP_ROOT} is not writable"
        return
    flags = [*STRING_FLAGS.split(), "--zipf=0", "--connections=8", "--pipeline=1024", "--threads=2"]
    node_flags = ["--threads=2", "--segment-size=16MiB"]
    for copy_count, load_factor in ((4, 4), (1, 4), (12, 12), (1, 12)):
        with (
            ExitStack() as cgroups,
            start_system(environment, specification, node_flags, copy_count) as system,
        ):
            system.preload(flags)
            rate = load_factor * WRITES_PER_SHARD_SECOND
            for pid in system.pids:
                _limit_write_iops(cgroups, pid, system.directory)
            system.measure_load(*flags, f"--rate={rate}")
            samples = [system.measure_load(*flags, f"--rate={rate}") for _ in range(3)]
            p99_times = " ".join(f"{sample.get_latency_ms('p99'):.3g}" for sample in samples)
            yield f"{copy_count} copies {format_samples(samples)}, p99 {p99_times} ms"
