"""Promise: if only the disk is overloaded, a request from a multiplexer is refused only if it would
read the disk.

Trigger: 8 multiplexing connections send 16,000 GETs/s to one shard whose disks allow 300 reads/s
each. 85% of the GETs are for 200 cached keys, and 15% for random keys that are mostly on disk.
Expected: at least 80% of the GETs for cached keys are answered within 1 s.
Actual: most are refused with TRYAGAINLATER while the node is almost idle, and a cached key is
refused more often than one on disk.
The control sends the same requests without the throttle.
Requires cgroup v1.
"""

import os
import random
import selectors
import socket
import tempfile
import time
from collections import Counter, deque
from pathlib import Path

from multi_host_cluster import MultiHostCluster, execute_commands, run_script
from process_support import (
    read_cpu_seconds,
)
from verdict import INCONCLUSIVE

HOT_KEY_COUNT, COLD_KEY_COUNT = 200, 150_000
VALUE_BYTES = 2000
COLD_FRACTION = 0.15
REQUEST_RATE = 16_000
READ_IOPS = 300
RAMP_SECONDS, MEASURED_SECONDS = 6, 12


class Multiplexer:
    """Sends without waiting for replies. No value contains a line break."""

    def __init__(self, address):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.pending_requests, self.partial_line = deque(), b""

    def send_request(self, key, kind):
        self.pending_requests.append((kind, time.monotonic()))
        self.socket.sendall(b"*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n" % (len(key), key))

    def receive_replies(self):
        """Yields (kind, send time, is_answered)."""
        if not (data := self.socket.recv(1 << 20)):
            raise ConnectionResetError("the node closed a connection")
        *lines, self.partial_line = (self.partial_line + data).split(b"\r\n")
        for line in lines:
            if not line.startswith(b"$"):
                kind, send_time = self.pending_requests.popleft()
                yield kind, send_time, line[:1] != b"-" and time.monotonic() - send_time < 1


def run_open_loop(address, connection_count):
    """Returns the sent and the answered requests by kind, without the ramp."""
    connections = [Multiplexer(address) for _ in range(connection_count)]
    selector = selectors.DefaultSelector()
    for connection in connections:
        selector.register(connection.socket, selectors.EVENT_READ, connection)
    sent_counts, answered_counts, request_count = Counter(), Counter(), 0
    start_time = time.monotonic()
    measured_start = start_time + RAMP_SECONDS
    measured_end = measured_start + MEASURED_SECONDS
    while (now := time.monotonic()) < measured_end + 1:
        for _ in range(min(200, int((now - start_time) * REQUEST_RATE) - request_count)):
            kind = "cold" if random.random() < COLD_FRACTION else "hot"
            index = random.randrange(COLD_KEY_COUNT if kind == "cold" else HOT_KEY_COUNT)
            random.choice(connections).send_request(f"{kind}:{index}".encode(), kind)
            request_count += 1
            sent_counts[kind] += measured_start <= time.monotonic() < measured_end
        for event, _ in selector.select(0.001):
            for kind, send_time, is_answered in event.data.receive_replies():
                answered_counts[kind] += is_answered and measured_start <= send_time < measured_end
    return sent_counts, answered_counts


def limit_disk(cluster, name, **limits):
    """Throttles the running node `name`. `limits` has keys such as read_iops or write_bps."""
    cgroup = Path(tempfile.mkdtemp(prefix="pinkv-", dir="/sys/fs/cgroup/blkio"))
    cluster.mounts.callback(cgroup.rmdir)
    device = cluster.directory.stat().st_dev
    for limit_name, limit in limits.items():
        path = cgroup / f"blkio.throttle.{limit_name}_device"
        path.write_text(f"{os.major(device)}:{os.minor(device)} {limit}")
    (cgroup / "cgroup.procs").write_text(str(cluster.processes[name].pid))


def check_promise(arguments):
    flags = {"--memory": "160MiB", "--segment-size": "8MiB"}
    with MultiHostCluster(node_flags=flags) as cluster:
        primary = cluster.get_primary(0)
        connection = cluster.connect_to_primary(0)
        keys = [f"cold:{index}" for index in range(COLD_KEY_COUNT)]
        hot_keys = [f"hot:{index}" for index in range(HOT_KEY_COUNT)]
        execute_commands(
            connection,
            (("SET", key, os.urandom(VALUE_BYTES // 2).hex()) for key in (*keys, *hot_keys)),
        )
        time.sleep(5)
        execute_commands(connection, [("GET", key) for key in hot_keys] * 50)
        for name in () if arguments.control else cluster.seeds:
            limit_disk(cluster, name, read_iops=READ_IOPS)
        pid = cluster.processes[primary["node"]].pid
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(pid)
        connection_count = arguments.connections
        sent_counts, answered_counts = run_open_loop(primary["address"], connection_count)
        core_count = (read_cpu_seconds(pid) - start_cpu_seconds) / (time.monotonic() - start_time)
        hot_share, cold_share = (answered_counts[k] / sent_counts[k] for k in ("hot", "cold"))
        rate = sent_counts.total() / MEASURED_SECONDS
        evidence = (
            f"{connection_count} connections offered {rate:.0f} GETs/s; answered within 1 s: "
            f"{hot_share:.0%} for cached keys and {cold_share:.0%} for the others; "
            f"the primary used {core_count:.2f} cores"
        )
        if rate < 0.8 * REQUEST_RATE or (core_count > 0.7 and hot_share < 0.8):
            return INCONCLUSIVE, f"the disk was not the only limit: {evidence}"
        return hot_share < 0.8, evidence


run_script(check_promise, lambda parser: parser.add_argument("--connections", type=int, default=8))
