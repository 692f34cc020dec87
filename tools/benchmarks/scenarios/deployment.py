"""The settings of one run, from which every host derives the same addresses and commands."""

import argparse
import json
import socket
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks.options import DATA_TO_MEMORY_RATIO, INSECURE_PREFIX, MIB, merge_flags
from benchmarks.peers import Peer
from harness import Build, JsonObject

PORTS_PER_HOST = 50
STEP_TIMEOUT_SECONDS = 3600
# What a leaderboard member occupies on disk.
MEMBER_BYTES = 60
_MIN_MEMORY_BYTES = 128 * MIB


class MoveOptions(argparse.Namespace):
    scenarios: list[str]
    product: str
    peers_dir: Path | None
    hosts: list[str]
    host_index: int
    port: int
    data_size: int
    members: int
    rate: int
    phase_seconds: int
    soak_seconds: int
    disk_limit: int | None
    link_limit: int | None
    wait_for_signal: bool
    node_flag: list[str]
    load_flag: list[str]
    build_dir: Path
    data_dir: Path | None
    json: Path | None


@dataclass(frozen=True)
class Layout:
    """Scenarios with equal layouts can run one after another on the same data."""

    node_count: int = 3
    spare_count: int = 1
    shard_count: int = 1
    node_flags: tuple[str, ...] = ()
    load_flags: tuple[str, ...] = ()

    @property
    def server_count(self) -> int:
        return self.node_count + self.spare_count


@dataclass(frozen=True)
class Deployment:
    """Host 0 runs the driver, the load and etcd. Host i runs the server that is named n{i}."""

    options: MoveOptions
    layout: Layout

    @property
    def build(self) -> Build:
        return Build(self.options.build_dir)

    @property
    def peer(self) -> Peer | None:
        if self.options.product == "pinkv" or not self.options.peers_dir:
            return None
        return Peer(self.options.product, self.options.peers_dir)

    @property
    def restarts_after_preload(self) -> bool:
        """Kvrocks is preloaded without synchronous writes, and only a restart enables them."""
        return self.options.product == "kvrocks"

    @property
    def driver_address(self) -> tuple[str, int]:
        return self._get_endpoint(0)

    @property
    def etcd_url(self) -> str:
        return self._get_driver_url(1)

    def get_probe_address(self, host_index: int) -> tuple[str, int]:
        host, port = self._get_endpoint(host_index)
        return host, port + PORTS_PER_HOST - 1

    def list_server_addresses(self) -> list[str]:
        indexes = range(1, self.layout.server_count + 1)
        return ["{}:{}".format(*self._get_endpoint(index)) for index in indexes]

    def run_admin_command(
        self, *arguments: object, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        seeds = ",".join(self.list_server_addresses())
        return self.build.run_pinkv(
            *arguments, "--seed", seeds, check=check, timeout=STEP_TIMEOUT_SECONDS
        )

    def get_status(self) -> JsonObject:
        status: JsonObject = json.loads(self.run_admin_command("status", "--json").stdout)
        return status

    def build_etcd_command(self, data_directory: Path) -> list[str]:
        peer_url = self._get_driver_url(2)
        return [
            "etcd",
            f"--data-dir={data_directory}",
            f"--listen-client-urls={self.etcd_url}",
            f"--advertise-client-urls={self.etcd_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        ]

    def build_server_command(
        self, host_index: int, data_directory: Path, is_preloaded: bool
    ) -> list[str]:
        host, port = self._get_endpoint(host_index)
        if peer := self.peer:
            if self.restarts_after_preload and not is_preloaded:
                # With the whole preload in its log, Kvrocks would replay it instead of a full sync.
                settings = {"rocksdb.wal_ttl_seconds": 0, "rocksdb.wal_size_limit_mb": 0}
                peer = replace(peer, is_durable=False, settings=settings)
            return peer.build_command(f"{host}:{port}", data_directory)
        data_bytes = max(self.options.data_size, self.options.members * MEMBER_BYTES)
        flags = (
            f"--name=n{host_index}",
            f"--data-dir={data_directory}",
            f"--etcd={self.etcd_url}",
            f"--bind={host}",
            f"--port={port}",
            f"--threads={min(2, self.layout.shard_count)}",
            f"--memory={max(_MIN_MEMORY_BYTES, data_bytes // DATA_TO_MEMORY_RATIO)}",
            "--checkpoint-interval=2s",
            "--segment-size=16MiB",
            *self.layout.node_flags,
            *self.options.node_flag,
        )
        return [*INSECURE_PREFIX, str(self.build.pinkv), "node", *merge_flags(*flags)]

    def _get_endpoint(self, host_index: int) -> tuple[str, int]:
        host = socket.gethostbyname(self.options.hosts[host_index])
        return host, self.options.port + host_index * PORTS_PER_HOST

    def _get_driver_url(self, port_offset: int) -> str:
        host, port = self.driver_address
        return f"http://{host}:{port + port_offset}"
