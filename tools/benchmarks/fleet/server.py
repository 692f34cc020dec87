"""Starts etcd or a node, and beside each node a probe server for round trips and usage counters."""

import http.client
import json
import os
import socketserver
import subprocess
import threading
from contextlib import ExitStack, suppress

from benchmarks.fleet.counters import fetch_metrics, read_machine_counters, read_process_counters
from benchmarks.fleet.layout import Fleet
from benchmarks.scenarios.server_host import read_usage
from harness import CommandError, wait_until
from harness.process import run_process

# The probe server answers this line with its counters, and echoes any other.
USAGE_REQUEST = b"usage\n"
_START_TIMEOUT_SECONDS = 1800
_STOP_TIMEOUT_SECONDS = 8


class _ProbeServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    node_pid: int
    metrics_port: int
    # The last ones that the node has returned.
    metrics: dict[str, float]


class _ProbeHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True
    server: _ProbeServer

    def handle(self) -> None:
        # KeyError: the status of an exited process has no resident size.
        with suppress(OSError, KeyError):
            for line in self.rfile:
                self.wfile.write(self._encode_usage() if line == USAGE_REQUEST else line)

    def _encode_usage(self) -> bytes:
        server = self.server
        usage = read_usage(server.node_pid) | read_process_counters(server.node_pid)
        usage |= read_machine_counters()
        with suppress(OSError, http.client.HTTPException):
            server.metrics = fetch_metrics(server.metrics_port)
        rounded = {name: round(value, 4) for name, value in (usage | server.metrics).items()}
        return json.dumps(rounded).encode() + b"\n"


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
    probe_server.metrics_port = fleet.get_metrics_port(server_index)
    probe_server.metrics = {}
    threading.Thread(target=probe_server.serve_forever, daemon=True).start()
    resources.callback(probe_server.shutdown)
    return process
