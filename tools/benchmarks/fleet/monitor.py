"""Samples the servers' round trips and usage counters, and the cluster's primaries."""

import json
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from functools import partial

from benchmarks.fleet.counters import read_machine_counters
from benchmarks.fleet.layout import Endpoint, Fleet
from benchmarks.fleet.measurements import Placement, list_copy_nodes
from benchmarks.fleet.server import USAGE_REQUEST
from harness import CommandError, JsonObject

_ECHO_INTERVAL_SECONDS = 0.02
_USAGE_INTERVAL_SECONDS = 0.75
_PROBE_TIMEOUT_SECONDS = 1
# `pinkv status` queries every node.
_STATUS_NODES_PER_SECOND = 40
_ABSENT_SHARD: JsonObject = {"copies": [], "placement": []}


class Monitor:
    """Every sample starts with the Unix time at which it arrived."""

    def __init__(self, fleet: Fleet, resources: ExitStack) -> None:
        self._fleet = fleet
        self._resources = resources
        self._stop_event = threading.Event()
        # By node: "echoes" has round trips in milliseconds, and "usage" the counters.
        self.servers: dict[str, JsonObject] = {}
        # The "usage" of this load host.
        self.load_host: JsonObject = {"usage": []}
        self.placements: list[Placement] = []

    def start_probes(self, server_indexes: Iterable[int]) -> None:
        for index in server_indexes:
            samples = self.servers[f"n{index}"] = {"echoes": [], "usage": []}
            endpoint = self._fleet.get_probe_endpoint(index)
            self._start_thread(partial(self._probe_server, endpoint, samples), 0.1)
        self._start_thread(self._sample_load_host, _USAGE_INTERVAL_SECONDS)

    def start_status_polling(self) -> None:
        interval_seconds = max(1, self._fleet.node_count / _STATUS_NODES_PER_SECOND)
        self._start_thread(self._sample_placement, interval_seconds)

    def _start_thread(self, function: Callable[[], None], interval_seconds: float) -> None:
        def repeat_function() -> None:
            while not self._stop_event.is_set():
                with suppress(OSError, CommandError, subprocess.TimeoutExpired):
                    function()
                self._stop_event.wait(interval_seconds)

        threading.Thread(target=repeat_function, daemon=True).start()
        self._resources.callback(self._stop_event.set)

    def _probe_server(self, endpoint: Endpoint, samples: JsonObject) -> None:
        connection = socket.create_connection(endpoint, _PROBE_TIMEOUT_SECONDS)
        with connection, connection.makefile("rb") as reader:

            def exchange_line(request: bytes) -> bytes:
                connection.sendall(request)
                if not (reply := reader.readline()).endswith(b"\n"):
                    raise ConnectionResetError
                return reply

            usage_due_time = 0.0
            while not self._stop_event.wait(_ECHO_INTERVAL_SECONDS):
                start_time = time.monotonic()
                exchange_line(b"\n")
                round_trip_ms = 1000 * (time.monotonic() - start_time)
                samples["echoes"].append((round(time.time(), 3), round(round_trip_ms, 2)))
                if start_time >= usage_due_time:
                    usage_due_time = start_time + _USAGE_INTERVAL_SECONDS
                    usage = json.loads(exchange_line(USAGE_REQUEST))
                    samples["usage"].append((time.time(), usage))

    def _sample_load_host(self) -> None:
        self.load_host["usage"].append((time.time(), read_machine_counters()))

    def _sample_placement(self) -> None:
        shards = self._fleet.cluster.get_status()["shards"]
        shards_by_id = {shard["id"]: shard for shard in shards}
        # A resize can leave a gap in the ids.
        shards = [shards_by_id.get(index, _ABSENT_SHARD) for index in range(max(shards_by_id) + 1)]
        primaries = [
            next((copy["node"] for copy in shard["copies"] if copy["role"] == "primary"), "")
            for shard in shards
        ]
        nodes = sorted({node for shard in shards for node in shard["placement"]})
        self.placements.append((time.time(), primaries, nodes, list(map(list_copy_nodes, shards))))
