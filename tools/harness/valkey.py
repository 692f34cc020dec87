"""Valkey or Redis servers on loopback ports: single ones, and clusters with replicas."""

import itertools
import os
import signal
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from harness.polling import wait_until
from harness.ports import LOOPBACK_HOST, reserve_ports
from harness.process import start_process
from harness.resp import SLOT_COUNT, Argument, Connection, ReplyError

# Another version, such as Debian's redis-server, can take its place.
_PROGRAM = os.environ.get("VALKEY_SERVER", "valkey-server")


class ValkeyServer:
    """It saves nothing, so it is empty after a restart. `environment` is that of Connection."""

    def __init__(
        self,
        directory: Path,
        port: int,
        flags: Sequence[object],
        environment: Mapping[str, str],
        program: str,
    ) -> None:
        directory.mkdir(parents=True)
        self.port = port
        self.address = f"{LOOPBACK_HOST}:{port}"
        self._environment = environment
        self._log_path = directory / "valkey.log"
        port_flags = (
            ("--port", 0, "--tls-port") if "PINKV_TLS_CA_FILE" in environment else ("--port",)
        )
        self._command = [
            *(program, "--bind", LOOPBACK_HOST, *port_flags, port, "--dir", directory),
            *("--save", "", "--repl-diskless-sync-delay", 0, *flags),
        ]
        self._process: subprocess.Popen[bytes] | None = None

    def start_server(self) -> None:
        self._process = start_process(self._command, self._log_path)

        def is_answering() -> bool:
            with suppress(OSError, ReplyError):
                return bool(self.execute_command("PING"))
            return False

        wait_until(is_answering, f"{self.address} answers; see {self._log_path}")

    def send_signal(self, signal_number: int) -> None:
        if self._process:
            self._process.send_signal(signal_number)

    def kill_server(self) -> None:
        self.send_signal(signal.SIGKILL)
        if self._process:
            self._process.wait()
        self._process = None

    def is_running(self) -> bool:
        return self._process is not None

    def connect(self) -> Connection:
        return Connection(self.address, environment=self._environment)

    def execute_command(self, *arguments: Argument) -> Any:
        with self.connect() as connection:
            return connection.execute_command(*arguments)

    def is_primary(self) -> bool:
        return self.is_running() and self.execute_command("ROLE")[0] == b"master"

    def has_synced(self) -> bool:
        """True for a primary, and for a replica that has loaded its primary's snapshot."""
        role = self.execute_command("ROLE")
        return bool(role[0] == b"master" or role[3] == b"connected")


@contextmanager
def run_valkey_server(
    directory: Path,
    *flags: object,
    environment: Mapping[str, str] | None = None,
    program: str = _PROGRAM,
) -> Iterator[ValkeyServer]:
    with reserve_ports(2) as (port, bus_port):
        if "--cluster-enabled" in flags:
            flags = (*flags, "--cluster-port", bus_port)
        server = ValkeyServer(directory, port, flags, environment or {}, program)
        try:
            server.start_server()
            yield server
        finally:
            server.kill_server()


@contextmanager
def run_valkey_cluster(
    directory: Path, shard_count: int = 3, replica_count: int = 1, flags: Sequence[object] = ()
) -> Iterator[list[ValkeyServer]]:
    """The primaries come first. Server `index` belongs to shard `index % shard_count`."""
    flags = ("--cluster-enabled", "yes", "--cluster-node-timeout", 3000, *flags)
    with ExitStack() as stack:
        servers = [
            stack.enter_context(run_valkey_server(directory / f"valkey{index}", *flags))
            for index in range(shard_count * (1 + replica_count))
        ]
        bounds = [SLOT_COUNT * index // shard_count for index in range(shard_count + 1)]
        for index, (begin, end) in enumerate(itertools.pairwise(bounds)):
            servers[index].execute_command("CLUSTER", "ADDSLOTS", *range(begin, end))
            servers[index].execute_command("CLUSTER", "SET-CONFIG-EPOCH", index + 1)
        for server, other in itertools.combinations(servers, 2):
            bus_port = other.execute_command("CONFIG", "GET", "cluster-port")[1]
            server.execute_command("CLUSTER", "MEET", LOOPBACK_HOST, other.port, bus_port)
        wait_for_valkey_cluster(servers, shard_count)
        for index, server in enumerate(servers[shard_count:]):
            primary_id = servers[index % shard_count].execute_command("CLUSTER", "MYID")
            server.execute_command("CLUSTER", "REPLICATE", primary_id)
        wait_for_valkey_cluster(servers, shard_count, len(servers) - shard_count)
        yield servers


def wait_for_valkey_cluster(
    servers: Sequence[ValkeyServer], shard_count: int, replica_count: int = 0
) -> None:
    """Waits until each server knows all of `servers`, and serves."""

    def is_ready(server: ValkeyServer) -> bool:
        with suppress(ReplyError):
            nodes = server.execute_command("CLUSTER", "NODES")
            information = server.execute_command("CLUSTER", "INFO")
            return (
                nodes.count(b" connected") == len(servers)
                and nodes.count(b"slave") == replica_count
                and b"handshake" not in nodes
                and b"cluster_state:ok" in information
                and b"cluster_size:%d" % shard_count in information
                and server.has_synced()
            )
        return False

    wait_until(lambda: all(map(is_ready, servers)), "the Valkey cluster is ready")
