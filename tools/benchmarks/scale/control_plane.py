"""Measures control traffic, the load on etcd and the propagation of the routing map."""

import base64
import json
import re
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Sequence
from contextlib import ExitStack

from benchmarks.results import Figure
from harness import Connection, JsonObject, encode_request
from harness.process import read_cpu_seconds

_SAMPLE_SECONDS = 4
_TIMEOUT_SECONDS = 30
_PROPAGATION_TRIAL_COUNT = 5
_ROUTE_PREFIX = b"/pinkv/routes/"
# Each figure's unit and the prefix of the etcd counters that it sums.
_ETCD_COUNTERS = {
    "requests": ("requests/s", "grpc_server_started_total"),
    "sent": ("B/s", "etcd_network_client_grpc_sent_bytes_total"),
    "cpu": ("cores", "process_cpu_seconds_total"),
}


def read_etcd_metric(metrics: str, prefix: str) -> float:
    return sum(float(line.split()[-1]) for line in metrics.splitlines() if line.startswith(prefix))


def fetch_etcd_metrics(url: str) -> str:
    with urllib.request.urlopen(f"{url}/metrics", timeout=_TIMEOUT_SECONDS) as response:
        return str(response.read().decode())


def measure_etcd_load(urls: Sequence[str]) -> list[Figure]:
    """Returns sums over all members. Their CPU time includes that of the two samples."""
    start_time = time.monotonic()
    before = "".join(map(fetch_etcd_metrics, urls))
    time.sleep(_SAMPLE_SECONDS)
    seconds = time.monotonic() - start_time
    after = "".join(map(fetch_etcd_metrics, urls))
    figures = []
    for name, (unit, prefix) in _ETCD_COUNTERS.items():
        increase = read_etcd_metric(after, prefix) - read_etcd_metric(before, prefix)
        figures.append(Figure(f"etcd_{name}", increase / seconds, unit))
    return figures


def _read_sent_bytes(pids: Sequence[int]) -> dict[str, int]:
    """Returns the TCP payload of each open connection of `pids`, by its two addresses."""
    sockets = subprocess.check_output(["ss", "-tinpHO"], text=True)
    matches = re.findall(r"(\S+) +(\S+) +users:.*pid=(\d+),.* bytes_sent:(\d+)", sockets)
    return {f"{local} {peer}": int(size) for local, peer, pid, size in matches if int(pid) in pids}


def measure_node_usage(pids: Sequence[int]) -> list[Figure]:
    """Returns means over node processes on this machine."""
    start_time = time.monotonic()
    start_cpu_seconds = sum(map(read_cpu_seconds, pids))
    before = _read_sent_bytes(pids)
    time.sleep(_SAMPLE_SECONDS)
    node_seconds = (time.monotonic() - start_time) * len(pids)
    cpu_seconds = sum(map(read_cpu_seconds, pids)) - start_cpu_seconds
    sent_bytes = sum(size - before.get(key, 0) for key, size in _read_sent_bytes(pids).items())
    return [
        Figure("node_sent", sent_bytes / node_seconds, "B/s"),
        Figure("node_cpu", 100 * cpu_seconds / node_seconds, "% of a core"),
    ]


def measure_round_trips(addresses: Sequence[str]) -> list[Figure]:
    """Times PING on seed ports, which neither replicate nor use the disk."""
    times: list[float] = []
    with ExitStack() as resources:
        connections = [resources.enter_context(Connection(address)) for address in addresses]
        end_time = time.monotonic() + _SAMPLE_SECONDS
        while (start_time := time.monotonic()) < end_time:
            connections[len(times) % len(connections)].execute_command("PING")
            times.append(1000 * (time.monotonic() - start_time))
    percentiles = statistics.quantiles(times, n=100)
    return [Figure(f"round_trip_p{rank}", percentiles[rank - 1], "ms") for rank in (50, 99)]


def call_etcd(url: str, method: str, request: JsonObject) -> JsonObject:
    body = json.dumps(request).encode()
    with urllib.request.urlopen(f"{url}/v3/kv/{method}", body, _TIMEOUT_SECONDS) as response:
        return dict(json.load(response))


def _rewrite_route(url: str) -> tuple[float, int]:
    """Stores one routing record again, unchanged. Returns the send time and the new revision."""
    first, end = (base64.b64encode(_ROUTE_PREFIX + suffix).decode() for suffix in (b"", b"\xff"))
    [entry] = call_etcd(url, "range", {"key": first, "range_end": end, "limit": 1})["kvs"]
    condition = {"key": entry["key"], "target": "MOD", "mod_revision": entry["mod_revision"]}
    write = {"request_put": {"key": entry["key"], "value": entry["value"]}}
    send_time = time.monotonic()
    response = call_etcd(url, "txn", {"compare": [condition], "success": [write]})
    return send_time, int(response["header"]["revision"])


def _time_propagation(url: str, connections: Sequence[Connection]) -> float:
    send_time, revision = _rewrite_route(url)
    while connections:
        if time.monotonic() - send_time > _TIMEOUT_SECONDS:
            raise TimeoutError(f"{len(connections)} nodes have not seen revision {revision}")
        for connection in connections:
            connection.socket.sendall(encode_request("PINKV", "NODE-STATUS"))
        connections = [
            connection
            for connection in connections
            if json.loads(connection.read_reply())["revision"] < revision
        ]
    return 1000 * (time.monotonic() - send_time)


def measure_map_propagation(url: str, status: JsonObject) -> list[Figure]:
    """Times a write to etcd until every running node reports it, which includes polling them."""
    with ExitStack() as resources:
        addresses = (node["address"] for node in status["nodes"] if node["up"])
        connections = [resources.enter_context(Connection(address)) for address in addresses]
        times = [_time_propagation(url, connections) for _ in range(_PROPAGATION_TRIAL_COUNT)]
    return [
        Figure("map_propagation_median", statistics.median(times), "ms"),
        Figure("map_propagation_max", max(times), "ms"),
    ]
