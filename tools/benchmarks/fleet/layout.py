"""The shape of a fleet, from which every machine derives the same addresses and commands."""

import socket
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from benchmarks.options import DATA_TO_MEMORY_RATIO, INSECURE_PREFIX, MIB, merge_flags
from benchmarks.scale.cluster_steps import RunningCluster
from harness import Build
from harness.resp import SLOT_COUNT

ZONE_COUNT = 3
COPIES_PER_NODE = 4
PORTS_PER_SERVER = 50
# Two generators load each group of this many shards.
SHARDS_PER_GROUP = 8
_SEED_COUNT = 6
_METRICS_PORT_OFFSET = 9
_MIN_MEMORY_BYTES = 256 * MIB

Endpoint = tuple[str, int]


@dataclass(frozen=True)
class Fleet:
    """Server i runs the node n{i} in zone i mod 3. Servers beyond `node_count` are spares.

    The first load host also runs etcd, starts the moves and prints the results.
    """

    build: Build
    server_hosts: tuple[str, ...]
    load_hosts: tuple[str, ...]
    port: int
    shard_size: int
    data_directory: Path
    output_directory: Path
    node_flags: tuple[str, ...] = ()
    min_spare_count: int = 0
    # Has the backups and the archive.
    store_url: str = ""

    @property
    def node_count(self) -> int:
        return (len(self.server_hosts) - self.min_spare_count) // ZONE_COUNT * ZONE_COUNT

    @property
    def shard_count(self) -> int:
        return self.node_count * COPIES_PER_NODE // ZONE_COUNT

    @cached_property
    def cluster(self) -> RunningCluster:
        indexes = range(min(_SEED_COUNT, self.node_count))
        seeds = ("{}:{}".format(*self._get_server_endpoint(index)) for index in indexes)
        return RunningCluster(self.build, ",".join(seeds))

    @property
    def etcd_url(self) -> str:
        return "http://{}:{}".format(*self._get_driver_endpoint(0))

    @property
    def etcd_peer_url(self) -> str:
        return "http://{}:{}".format(*self._get_driver_endpoint(1))

    @property
    def barrier_endpoint(self) -> Endpoint:
        return self._get_driver_endpoint(2)

    def get_probe_endpoint(self, server_index: int) -> Endpoint:
        host, port = self._get_server_endpoint(server_index)
        return host, port + PORTS_PER_SERVER - 1

    def get_metrics_port(self, server_index: int) -> int:
        return self._get_server_endpoint(server_index)[1] + _METRICS_PORT_OFFSET

    def format_initial_slots(self, shard_ids: range) -> str:
        first, end = (
            SLOT_COUNT * bound // self.shard_count for bound in (shard_ids.start, shard_ids.stop)
        )
        return f"{first}-{end - 1}"

    def list_shard_groups(self) -> list[range]:
        starts = range(0, self.shard_count, SHARDS_PER_GROUP)
        return [range(start, min(start + SHARDS_PER_GROUP, self.shard_count)) for start in starts]

    def build_node_command(self, server_index: int) -> list[str]:
        host, port = self._get_server_endpoint(server_index)
        data_bytes = COPIES_PER_NODE * self.shard_size
        flags = (
            f"--name=n{server_index}",
            f"--zone=z{server_index % ZONE_COUNT}",
            f"--data-dir={self.data_directory / f'n{server_index}'}",
            f"--etcd={self.etcd_url}",
            f"--bind={host}",
            f"--port={port}",
            f"--memory={max(_MIN_MEMORY_BYTES, data_bytes // DATA_TO_MEMORY_RATIO)}",
        )
        return [
            *INSECURE_PREFIX,
            # Servers on one kernel would otherwise be one host. Older releases ignore the variable.
            f"PINKV_HOST_ID=server-{server_index}",
            str(self.build.pinkv),
            "node",
            *merge_flags(*flags, *self.node_flags),
        ]

    def _get_server_endpoint(self, server_index: int) -> Endpoint:
        return self._get_next_endpoint(self.server_hosts[server_index], server_index)

    def _get_driver_endpoint(self, port_offset: int) -> Endpoint:
        host, port = self._get_next_endpoint(self.load_hosts[0], len(self.server_hosts))
        return host, port + port_offset

    def _get_next_endpoint(self, host: str, server_count: int) -> Endpoint:
        """Returns the first port of `host` that the first `server_count` servers leave free."""
        block_count = self.server_hosts[:server_count].count(host)
        return socket.gethostbyname(host), self.port + block_count * PORTS_PER_SERVER
