"""Promise: an overloaded shard answers a multiplexer's requests in time, or refuses them.

Trigger: 8 multiplexing connections send 4,000 GETs/s, mostly for keys on disk, to one shard whose
disks allow 300 reads/s each. Each connection begins with 2 MB of requests, as a client does that
has queued them during a restart.
Expected: 10 s later, at least half of the new requests get a value or a refusal within 2 s.
Actual: none does, because the connections look like bulk loads.
In the control, the connections begin without a backlog.
Requires cgroup v1.
"""

import os
import random
import selectors
import socket
import tempfile
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

from multi_host_cluster import MultiHostCluster, execute_commands, run_script

KEY_COUNT, VALUE_BYTES = 100_000, 2000
CONNECTION_COUNT, REQUEST_RATE, BACKLOG_REQUEST_COUNT = 8, 4000, 10_000
READ_IOPS = 300
RAMP_SECONDS, MEASURED_SECONDS, TIMEOUT_SECONDS = 10, 3, 2


def format_key(index):
    return f"{index:0180}"


class Multiplexer:
    """Sends without waiting for replies. No value contains a line break."""

    def __init__(self, address):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setblocking(False)
        self.request_times, self.output, self.partial_line = deque(), bytearray(), b""

    def queue_request(self):
        key = format_key(random.randrange(KEY_COUNT)).encode()
        self.request_times.append(time.monotonic())
        self.output += b"*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n" % (len(key), key)

    def send_requests(self):
        with suppress(BlockingIOError):
            del self.output[: self.socket.send(self.output)]

    def receive_replies(self):
        """Returns the times of their requests."""
        if not (data := self.socket.recv(1 << 20)):
            raise ConnectionResetError("the node closed a connection")
        *lines, self.partial_line = (self.partial_line + data).split(b"\r\n")
        return [self.request_times.popleft() for line in lines if not line.startswith(b"$")]


def measure_timely_share(address, backlog_request_count):
    connections = [Multiplexer(address) for _ in range(CONNECTION_COUNT)]
    selector = selectors.DefaultSelector()
    for connection in connections:
        selector.register(connection.socket, selectors.EVENT_READ, connection)
        for _ in range(backlog_request_count):
            connection.queue_request()
    request_count = timely_count = 0
    start_time = time.monotonic()
    measured_start = start_time + RAMP_SECONDS
    measured_end = measured_start + MEASURED_SECONDS
    while (now := time.monotonic()) < measured_end + TIMEOUT_SECONDS:
        while request_count < (now - start_time) * REQUEST_RATE:
            random.choice(connections).queue_request()
            request_count += 1
        for connection in connections:
            connection.send_requests()
        for event, _ in selector.select(0.001):
            for request_time in event.data.receive_replies():
                is_timely = time.monotonic() - request_time < TIMEOUT_SECONDS
                timely_count += is_timely and measured_start <= request_time < measured_end
    return timely_count / (MEASURED_SECONDS * REQUEST_RATE)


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
        values = (os.urandom(VALUE_BYTES // 2).hex() for _ in range(KEY_COUNT))
        commands = (("SET", format_key(index), value) for index, value in enumerate(values))
        execute_commands(cluster.connect_to_primary(0), commands)
        for name in cluster.seeds:
            limit_disk(cluster, name, read_iops=READ_IOPS)
        backlog_request_count = 0 if arguments.control else BACKLOG_REQUEST_COUNT
        share = measure_timely_share(cluster.get_primary(0)["address"], backlog_request_count)
    return share < 0.5, f"{share:.0%} of the requests got a reply within {TIMEOUT_SECONDS} s"


run_script(check_promise)
