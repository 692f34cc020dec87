"""Reads the resource use of processes."""

import os
import resource
from pathlib import Path


def read_resident_mib(cluster, node_name):
    return int(cluster.read_process_status(node_name)["VmRSS"][0]) >> 10


def read_peak_mib(cluster, node_name):
    return int(cluster.read_process_status(node_name)["VmHWM"][0]) >> 10


def read_cpu_seconds(task_id):
    """`task_id` is a process id, or "PID/task/TID" for one thread."""
    fields = Path(f"/proc/{task_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def raise_open_file_limit():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
