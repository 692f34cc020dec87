"""Starts etcd or a node, and beside each node a probe server for round trips and usage counters."""

import json
import os
import socketserver
import subprocess
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

from benchmarks.fleet.layout import Fleet
from benchmarks.scenarios.server_host import read_usage
from harness import CommandError, wait_until
from harness.process import run_process

# The probe server answers this line with its counters, and echoes any other.
USAGE_REQUEST = b"usage\n"
_START_TIMEOUT_SECONDS = 1800
_STOP_TIMEOUT_SECONDS = 8


def _read_machine_counters() -> dict[str, float]:
    """Disks that are stacked on others have no `device`, and would count twice."""
    paths = (device.parent / "stat" for device in Path("/sys/block").glob("*/device"))
    disks = [path.read_text().split() for path in paths]
    stolen_ticks = int(Path("/proc/stat").read_text().split(maxsplit=9)[8])
    return {
        "disk_reads": sum(int(disk[0]) for disk in disks),
        "disk_writes": sum(int(disk[4]) for disk in disks),
        "stolen_seconds": stolen_ticks / os.sysconf("SC_CLK_TCK"),
    }


class _ProbeServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    node_pid: int


class _ProbeHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True
    server: _ProbeServer

    def handle(self) -> None:
        # KeyError: the status of an exited process has no resident size.
        with suppress(OSError, KeyError):
            for line in self.rfile:
                self.wfile.write(self._encode_usage() if line == USAGE_REQUEST else line)

    def _encode_usage(self) -> bytes:
        usage = read_usage(self.server.node_pid) | _read_machine_counters()
        return json.dumps(usage).encode() + b"\n"


def _stop_process(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    with suppress(subprocess.TimeoutExpired):
        process.wait(_STOP_TIMEOUT_SECONDS)


def _are_shards_placed(fleet: Fleet) -> bool:
    with suppress(CommandError):
        shards = fleet.cluster.get_status()["shards"]
        return sum(bool(shard["placement"]) for shard in shards) >= fleet.shard_count
    return False


def start_etcd(fleet: Fleet, resources: ExitStack) -> subprocess.Popen[bytes]:
    """Also creates the cluster, unless the data directory has it already."""
    command = (
        "etcd",
        f"--data-dir={fleet.data_directory / 'etcd'}",
        f"--listen-client-urls={fleet.etcd_url}",
        f"--advertise-client-urls={fleet.etcd_url}",
        f"--listen-peer-urls={fleet.etcd_peer_url}",
    )
    process = resources.enter_context(run_process(command, fleet.output_directory / "etcd.log"))
    flags = ("--etcd", fleet.etcd_url, "--shards", fleet.shard_count, "--nodes", fleet.node_count)
    wait_until(
        lambda: fleet.build.run_pinkv("init", *flags, check=False).returncode == 0,
        "pinkv init succeeds",
        interval=0.5,
    )
    return process


def start_server(
    fleet: Fleet, server_index: int, resources: ExitStack, core_count: int | None = None
) -> subprocess.Popen[bytes]:
    """Confines the node to `core_count` cores. A spare starts after the first placement."""
    if server_index >= fleet.node_count:
        description = "the shards are placed"
        wait_until(lambda: _are_shards_placed(fleet), description, _START_TIMEOUT_SECONDS, 1)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:core_count]))
    command = ("taskset", "--cpu-list", cores, *fleet.build_node_command(server_index))
    log_path = fleet.output_directory / f"n{server_index}.log"
    process = resources.enter_context(run_process(command, log_path))
    resources.callback(_stop_process, process)

    endpoint = fleet.get_probe_endpoint(server_index)
    probe_server = resources.enter_context(_ProbeServer(endpoint, _ProbeHandler))
    probe_server.node_pid = process.pid
    threading.Thread(target=probe_server.serve_forever, daemon=True).start()
    resources.callback(probe_server.shutdown)
    return process
