"""Runs one server, reports its resource usage and log, and fails it in the fault phases.

The driver sends only the name of the current phase. The host exits when that connection closes.
"""

import json
import os
import select
import signal
import tempfile
import time
from contextlib import ExitStack, suppress
from functools import partial
from operator import itemgetter
from pathlib import Path

from benchmarks.scenarios.deployment import Deployment
from benchmarks.scenarios.link_probe import connect_when_listening, receive_probe, send_probe
from harness import JsonObject
from harness.process import read_cpu_seconds, run_process

_SAMPLE_INTERVAL_SECONDS = 0.1
# The role that fails in each fault phase, and how. A slow server is paused half of the time.
_FAULT_PHASES = {
    "primary_dead": ("primary", "dead"),
    "primary_paused": ("primary", "paused"),
    "replica_dead": ("replica", "dead"),
    "replica_slow": ("replica", "slow"),
    "source_dead": ("source_node", "dead"),
    "receiver_dead": ("target_node", "dead"),
    "receiver_paused": ("target_node", "paused"),
    "exclusive_copy_dead": ("exclusive", "dead"),
}


def find_node(status: JsonObject, role: str, shard_id: int = 0) -> str:
    """`role` is that of a copy, a field of the running sync, or "exclusive" for a node that has no
    copy of another shard."""
    if role.endswith("_node"):
        syncs = (item for item in status["operations"] if item["type"] == "sync")
        return str(next(sync[role] for sync in syncs if sync["state"] == "running"))
    copies = status["shards"][shard_id]["copies"]
    if role == "exclusive":
        nodes = [copy["node"] for shard in status["shards"] for copy in shard["copies"]]
        return str(min(copy["node"] for copy in copies if nodes.count(copy["node"]) == 1))
    return str(min(copy["node"] for copy in copies if copy["role"] == role))


def _read_counters(path: str) -> dict[str, list[str]]:
    lines = (line.partition(":") for line in Path(path).read_text().splitlines())
    return {name.strip(): values.split() for name, separator, values in lines if separator}


def read_usage(pid: int) -> dict[str, float]:
    """The network counters are those of the host's busiest interface other than loopback."""
    disk = _read_counters(f"/proc/{pid}/io")
    interfaces = [row for name, row in _read_counters("/proc/net/dev").items() if name != "lo"]
    return {
        "cpu_seconds": read_cpu_seconds(pid),
        "resident_bytes": int(_read_counters(f"/proc/{pid}/status")["VmRSS"][0]) * 1024,
        "read_bytes": int(disk["read_bytes"][0]),
        "written_bytes": int(disk["write_bytes"][0]),
        "received_bytes": max((int(row[0]) for row in interfaces), default=0),
        "sent_bytes": max((int(row[8]) for row in interfaces), default=0),
    }


class ServerHost:
    def __init__(self, deployment: Deployment, host_index: int, resources: ExitStack) -> None:
        self._deployment = deployment
        self._name = f"n{host_index}"
        self._resources = resources
        temporary = tempfile.TemporaryDirectory(prefix="moves-", dir=deployment.options.data_dir)
        directory = Path(resources.enter_context(temporary))
        (directory / "data").mkdir()
        self._build_command = partial(
            deployment.build_server_command, host_index, directory / "data"
        )
        self._is_preloaded = host_index > deployment.layout.node_count
        self._log_path = directory / "server.log"
        self._log = resources.enter_context(self._log_path.open("w+", errors="replace"))
        self._driver = resources.enter_context(connect_when_listening(deployment.driver_address))
        self._fault: str | None = None
        # Spare nodes start late, because the first nodes to register get the shards.
        self._is_waiting = host_index > deployment.layout.node_count and not deployment.peer

    def follow_phases(self) -> None:
        phases = self._driver.makefile("rb", buffering=0)
        if self._is_waiting:
            phases.readline()
            self._send_report(is_faulty=False)
        self._start_server()
        while True:
            if select.select([self._driver], [], [], _SAMPLE_INTERVAL_SECONDS)[0]:
                if not (line := phases.readline()):
                    return
                self._enter_phase(line.decode().strip())
            if self._fault == "slow":
                self._process.send_signal(signal.SIGSTOP)
                time.sleep(_SAMPLE_INTERVAL_SECONDS)
                self._process.send_signal(signal.SIGCONT)
            if self._process.poll() is None:
                self._send_report(usage=read_usage(self._process.pid))
            elif self._fault != "dead":
                self._send_report(exit_code=self._process.returncode)

    def _probe_link(self) -> float:
        """Returns the rate from the last sync's source to its receiver, or 0 on other hosts."""
        source, receiver = "n1", f"n{self._deployment.layout.server_count}"
        if not self._deployment.peer:
            operations = self._deployment.get_status()["operations"]
            syncs = (item for item in operations if item["type"] == "sync")
            sync = max(syncs, key=itemgetter("created_at"))
            source, receiver = sync["source_node"], sync["target_node"]
        address = self._deployment.get_probe_address(int(receiver.removeprefix("n")))
        if self._name == receiver:
            receive_probe(address)
        return send_probe(address) if self._name == source else 0

    def _start_server(self) -> None:
        command = self._build_command(self._is_preloaded)
        self._process = self._resources.enter_context(run_process(command, self._log_path))

    def _enter_phase(self, phase: str) -> None:
        if phase == "link_probe":
            self._send_report(link_rate=self._probe_link())
            return
        if self._fault == "dead":
            self._start_server()
        self._process.send_signal(signal.SIGCONT)
        self._fault = None
        if phase == "before_fault" and not self._deployment.peer:
            # Every host has to see the roles before the fault changes them.
            self._status = self._deployment.get_status()
        elif phase == "preloaded" and not self._is_preloaded:
            self._is_preloaded = True
            self._process.terminate()
            self._process.wait()
            os.sync()
            self._start_server()
        elif phase == "all_dead":
            self._fault = "dead"
        elif phase in _FAULT_PHASES:
            role, fault = _FAULT_PHASES[phase]
            if self._name == ("n1" if self._deployment.peer else find_node(self._status, role)):
                self._fault = fault
        if self._fault == "dead":
            self._process.kill()
            self._process.wait()
        elif self._fault == "paused":
            self._process.send_signal(signal.SIGSTOP)
        self._send_report(is_faulty=self._fault is not None)

    def _send_report(self, **fields: object) -> None:
        report: JsonObject = {"node": self._name, "log": self._log.read(), **fields}
        self._driver.sendall(json.dumps(report).encode() + b"\n")


def run_server_host(deployment: Deployment, host_index: int) -> None:
    with ExitStack() as resources, suppress(ConnectionError):
        ServerHost(deployment, host_index, resources).follow_phases()
