"""A cluster of real processes on this machine."""

import json
import os
import re
import select
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from harness.build import Build, JsonObject
from harness.load import LoadGenerator
from harness.polling import wait_until
from harness.ports import LOOPBACK_HOST, reserve_ports
from harness.resp import ClusterClient, Connection, compute_slot

_FAILURE_PATTERN = re.compile(r"check failed|Sanitizer|runtime error:|terminate called")
_QUOTED_LOG_LENGTH = 4000
_EXIT_TIMEOUT_SECONDS = 120
# Its standard input is a pipe from this process, so it cleans up even after SIGKILL.
_CLEANUP_SCRIPT = """
read -r _
if [ -e "$1/cluster.json" ]; then "$0" local down --dir "$1" > /dev/null; fi
rm -rf -- "$1"
"""


def _is_stopped(pid: int) -> bool:
    try:
        stats = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        return False
    return all(stat.rpartition(")")[2].split()[0] not in ("R", "S") for stat in stats)


class LocalCluster:
    """A context manager for `pinkv local` in a new temporary directory and on reserved ports.

    The processes, the data and the logs are removed when the context or this process exits.
    `spare_node_count` is the number of add_node calls for which ports are reserved.
    """

    def __init__(
        self,
        build: Build,
        node_count: int = 3,
        shard_count: int = 2,
        node_flags: Sequence[object] = (),
        spare_node_count: int = 2,
        parent_directory: Path | None = None,
    ) -> None:
        self.build = build
        self.node_names = [f"n{number}" for number in range(1, node_count + 1)]
        self.shard_count = shard_count
        self._node_flags = node_flags
        self._max_node_count = node_count + spare_node_count
        self._parent_directory = parent_directory
        self._stopped_nodes: set[str] = set()

    def __enter__(self) -> Self:
        max_ports_per_node = (12 + 2 * self.shard_count + 9) // 10 * 10
        with ExitStack() as resources:
            port_count = self._max_node_count * max_ports_per_node
            self.ports = resources.enter_context(reserve_ports(port_count))
            directory = tempfile.mkdtemp(prefix="pinkv-", dir=self._parent_directory)
            self.directory = Path(directory).resolve()
            cleanup_command = ["sh", "-c", _CLEANUP_SCRIPT, str(self.build.pinkv), directory]
            cleanup = subprocess.Popen(
                cleanup_command, stdin=subprocess.PIPE, start_new_session=True
            )
            resources.callback(cleanup.communicate)
            self.start_cluster(*self._node_flags)
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    # Processes

    def start_cluster(self, *node_flags: object) -> None:
        """Starts every stopped process and waits until the cluster is healthy."""
        layout = ("--nodes", len(self.node_names), "--shards", self.shard_count)
        self._run_local_command("up", *layout, "--port", self.ports[0], "--", *node_flags)
        self._stopped_nodes.clear()

    def stop_cluster(self) -> None:
        self._stopped_nodes.update(filter(self.is_running, self.node_names))
        self._run_local_command("down")

    def add_node(self) -> str:
        if len(self.node_names) == self._max_node_count:
            raise ValueError(f"spare_node_count allows only {self._max_node_count} nodes")
        self.node_names.append(self._run_local_command("add-node").strip())
        return self.node_names[-1]

    def start_node(self, name: str) -> None:
        self._run_local_command("start-node", name)
        self._stopped_nodes.discard(name)

    def kill_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Signals a node, or "etcd", and waits until it has exited."""
        descriptor = os.pidfd_open(self.get_pid(name))
        try:
            self._stopped_nodes.add(name)
            signal.pidfd_send_signal(descriptor, signal_number)
            if not select.select([descriptor], [], [], _EXIT_TIMEOUT_SECONDS)[0]:
                raise TimeoutError(f"{name} is still running after signal {signal_number}")
        finally:
            os.close(descriptor)

    def restart_node(self, name: str) -> None:
        self.kill_node(name)
        self.start_node(name)

    def wipe_node(self, name: str) -> None:
        """Kills a node and deletes its data directory."""
        self.kill_node(name)
        shutil.rmtree(self.directory / name)

    def pause_node(self, name: str) -> None:
        """Returns once no thread runs. The others go on until one has handled the signal."""
        pid = self.get_pid(name)
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: _is_stopped(pid), f"node {name} has stopped", interval=0.001)

    def resume_node(self, name: str) -> None:
        os.kill(self.get_pid(name), signal.SIGCONT)

    def get_pid(self, name: str) -> int:
        if not self.is_running(name):
            raise ProcessLookupError(self._describe_exit(name))
        return self._read_pid_file(name)

    def is_running(self, name: str) -> bool:
        try:
            arguments = Path(f"/proc/{self._read_pid_file(name)}/cmdline").read_bytes().split(b"\0")
        except (FileNotFoundError, ProcessLookupError):
            return False
        return bytes(self.directory / name) in arguments

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def find_crashes(self) -> list[str]:
        """Describes each node that exited by itself, failed a check or had a sanitizer report."""
        crashes = []
        for name in self.node_names:
            log = self.read_log(name)
            if match := _FAILURE_PATTERN.search(log):
                line_start = log.rfind("\n", 0, match.start()) + 1
                crashes.append(f"{name} logged:\n{log[line_start:][:_QUOTED_LOG_LENGTH]}")
            elif name not in self._stopped_nodes and not self.is_running(name):
                crashes.append(self._describe_exit(name))
        return crashes

    def check_for_crashes(self) -> None:
        if crashes := self.find_crashes():
            raise RuntimeError("\n".join(crashes))

    # Administration

    def get_seeds(self) -> list[str]:
        """Returns each node's seed address, in the order of node_names."""
        layout = json.loads((self.directory / "cluster.json").read_text())
        blocks = enumerate(self.ports[:: layout["port_stride"]])
        ports = [port for block, port in blocks if block not in layout.get("skipped_blocks", [])]
        return [f"{LOOPBACK_HOST}:{port}" for port in ports[: len(self.node_names)]]

    def run_admin_command(
        self, *arguments: object, check: bool = True, timeout: float = 600
    ) -> subprocess.CompletedProcess[str]:
        seeds = ",".join(self.get_seeds())
        return self.build.run_pinkv(*arguments, "--seed", seeds, check=check, timeout=timeout)

    def get_status(self) -> JsonObject:
        status: JsonObject = json.loads(self.run_admin_command("status", "--json").stdout)
        return status

    def is_healthy(self) -> bool:
        return bool(self.get_status()["healthy"])

    def wait_until_healthy(self, timeout: float = 120) -> None:
        try:
            wait_until(self.is_healthy, "the cluster is healthy", timeout)
        except TimeoutError as error:
            raise TimeoutError(f"{error}\n{self.run_admin_command('status').stdout}") from None

    def get_copies(self, shard_id: int, role: str | None = None) -> list[JsonObject]:
        [shard] = (shard for shard in self.get_status()["shards"] if shard["id"] == shard_id)
        return [copy for copy in shard["copies"] if role in (None, copy["role"])]

    def get_primary(self, shard_id: int) -> JsonObject:
        [primary] = self.get_copies(shard_id, "primary")
        return primary

    def find_shard(self, slot: int) -> int:
        """Returns the id of the shard that owns `slot`."""
        [shard_id] = (
            int(shard["id"])
            for shard in self.get_status()["shards"]
            if any(first <= slot <= last for first, last in shard["slots"])
        )
        return shard_id

    def migrate_slots(self, slots: int | str, shard_id: int) -> None:
        self.run_admin_command("migrate", "--slots", slots, "--to-shard", shard_id, "--wait")

    # Clients, which are closed with the cluster

    def create_client(self) -> ClusterClient:
        return self._resources.enter_context(ClusterClient(self.get_seeds()))

    def connect_to_primary(self, key: str) -> Connection:
        primary = self.get_primary(self.find_shard(compute_slot(key)))
        return self._resources.enter_context(Connection(primary["address"], timeout=600))

    def start_load(self, *flags: object) -> LoadGenerator:
        output_directory = Path(tempfile.mkdtemp(prefix="load-", dir=self.directory))
        seeds = ",".join(self.get_seeds())
        load = LoadGenerator(self.build, ("--seed", seeds, *flags), output_directory)
        self._resources.callback(load.close)
        return load

    def _run_local_command(self, name: str, *arguments: object) -> str:
        return self.build.run_pinkv("local", name, "--dir", self.directory, *arguments).stdout

    def _read_pid_file(self, name: str) -> int:
        return int((self.directory / f"{name}.pid").read_text())

    def _describe_exit(self, name: str) -> str:
        return f"{name} has exited; its log ends with:\n{self.read_log(name)[-_QUOTED_LOG_LENGTH:]}"
