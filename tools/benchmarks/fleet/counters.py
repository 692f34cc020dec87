"""Reads the cumulative counters of this machine and of its node."""

import http.client
import os
import re
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from harness.process import read_cpu_time

_METRICS_TIMEOUT_SECONDS = 0.3
_METRIC_PATTERN = re.compile(
    r"^pinkv_(copy_(?:request_stage_seconds|commands|cold_reads)_total|background_\w+"
    r'|move_done_bytes|log_(?:write|round_trip)_seconds_(?:sum|count|bucket(?=\{le="0.008")))'
    r"\{(.*)\} (\S+)$",
    re.MULTILINE,
)
_LABEL_PATTERN = re.compile(r'(?:access|stage|work|limit|resource|operation)="(.*?)"')
# By name, the index in /sys/block/*/stat and its unit.
_DISK_FIELDS = {
    "disk_reads": (0, 1),
    "disk_read_seconds": (3, 0.001),
    "disk_writes": (4, 1),
    "disk_busy_seconds": (9, 0.001),
}


def read_machine_counters() -> dict[str, float]:
    """Disks that are stacked on others have no `device`, and would count twice."""
    paths = (device.parent / "stat" for device in Path("/sys/block").glob("*/device"))
    disks = [path.read_text().split() for path in paths]
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    *cpu_seconds, stolen_seconds = (int(count) / os.sysconf("SC_CLK_TCK") for count in ticks)
    idle_seconds = cpu_seconds[3] + cpu_seconds[4]
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return {
        **{
            name: unit * sum(int(disk[index]) for disk in disks)
            for name, (index, unit) in _DISK_FIELDS.items()
        },
        "machine_cpu_seconds": sum(cpu_seconds) - idle_seconds,
        "idle_seconds": idle_seconds,
        "stolen_seconds": stolen_seconds,
        "retransmissions": int(values[names.index("RetransSegs")]),
    }


def read_process_counters(pid: int) -> dict[str, float]:
    """`runnable_seconds` is the time that the current threads have waited for a core."""
    runnable_seconds = 0.0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with suppress(OSError):
            runnable_seconds += int(path.read_text().split()[1]) / 1e9
    system_seconds = read_cpu_time(pid).system_seconds
    return {"system_seconds": system_seconds, "runnable_seconds": runnable_seconds}


def parse_metrics(text: str) -> dict[str, float]:
    """Sums over shards and command families. A key is NAME/LABEL/..., and zeros are omitted."""
    values: dict[str, float] = defaultdict(float)
    for name, labels, value in _METRIC_PATTERN.findall(text):
        if float(value) and 'family="server"' not in labels:
            values["/".join([name, *_LABEL_PATTERN.findall(labels)])] += float(value)
    return values


def fetch_metrics(port: int) -> dict[str, float]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=_METRICS_TIMEOUT_SECONDS)
    try:
        connection.request("GET", "/metrics")
        return parse_metrics(connection.getresponse().read().decode())
    finally:
        connection.close()
