"""Limits the nodes of a LocalCluster, so that its capacity is stable. Needs root and cgroup v1."""

import os
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from harness import LocalCluster

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_CPU_PERIOD_MICROSECONDS = 10_000
# Other processes of the machine must not take the CPU time that a node is entitled to.
_CPU_SHARES = 100_000


@dataclass(frozen=True)
class NodeLimits:
    """None means no limit."""

    cores: float | None = None
    read_iops: int | None = None


def _join_cgroup(cleanup: ExitStack, pid: int, controller: str, settings: dict[str, str]) -> None:
    cgroup = Path(tempfile.mkdtemp(prefix="pinkv-", dir=_CGROUP_ROOT / controller))
    cleanup.callback(cgroup.rmdir)
    for name, value in settings.items():
        (cgroup / f"{controller}.{name}").write_text(value)
    (cgroup / "cgroup.procs").write_text(str(pid))


def limit_node(cleanup: ExitStack, cluster: LocalCluster, name: str, limits: NodeLimits) -> None:
    """`cleanup` removes the cgroups, so it must outlive `cluster`."""
    pid = cluster.get_pid(name)
    cpu_settings = {"shares": str(_CPU_SHARES)}
    if limits.cores is not None:
        cpu_settings["cfs_period_us"] = str(_CPU_PERIOD_MICROSECONDS)
        cpu_settings["cfs_quota_us"] = str(round(limits.cores * _CPU_PERIOD_MICROSECONDS))
    _join_cgroup(cleanup, pid, "cpu", cpu_settings)
    if limits.read_iops is not None:
        device = cluster.directory.stat().st_dev
        limit = f"{os.major(device)}:{os.minor(device)} {limits.read_iops}"
        _join_cgroup(cleanup, pid, "blkio", {"throttle.read_iops_device": limit})
