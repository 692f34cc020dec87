"""Promise: only a shard that is offered more than it can serve refuses requests.

Trigger: 2,500 consumers of one group loop on `XREADGROUP ... BLOCK 5000` on an empty stream. Nobody
adds an entry, so the shard is offered 500 requests per second. One more client sends serial INCRs
to an unrelated key.
Expected: each XREADGROUP times out with null, and each INCR succeeds, as on Valkey.
Actual: each logged seen time wakes all other consumers, which log theirs. The primary's event loop
saturates, and both the consumers and the unrelated client get TRYAGAIN and TRYAGAINLATER.
The control gives each consumer its own stream.
"""

import collections
import selectors
import time

from harness.resp import Connection, ReplyError
from multi_host_cluster import MultiHostCluster, execute_commands, run_script
from process_support import (
    raise_open_file_limit,
    read_cpu_seconds,
)

BLOCK_SECONDS = 5
MEASURED_SECONDS = 15
MAX_ERROR_COUNT = 10


def check_promise(arguments):
    raise_open_file_limit()
    consumer_count = arguments.consumers
    keys = [f"jobs:{index if arguments.control else 0}" for index in range(consumer_count)]
    with MultiHostCluster() as cluster:
        primary = cluster.get_primary(0)
        process_id = cluster.processes[primary["node"]].pid
        counter = Connection(primary["address"])
        execute_commands(
            counter, (("XGROUP", "CREATE", key, "g", "$", "MKSTREAM") for key in set(keys))
        )
        selector = selectors.DefaultSelector()
        outcomes = collections.Counter()

        def start_client(role, connection, request):
            connection.send_command(*request)
            selector.register(connection.socket, selectors.EVENT_READ, (role, connection, request))

        start_client("INCR", counter, ("INCR", "unrelated"))
        start_time, start_cpu_seconds, started_count = time.monotonic(), None, 0
        while (elapsed := time.monotonic() - start_time) < BLOCK_SECONDS + MEASURED_SECONDS:
            while started_count < consumer_count * min(1, elapsed / BLOCK_SECONDS):
                options = ("COUNT", 1, "BLOCK", 1000 * BLOCK_SECONDS)
                request = ("XREADGROUP", "GROUP", "g", f"worker-{started_count}", *options)
                request += ("STREAMS", keys[started_count], ">")
                start_client("XREADGROUP", Connection(primary["address"]), request)
                started_count += 1
            if start_cpu_seconds is None and elapsed >= BLOCK_SECONDS:
                start_cpu_seconds = read_cpu_seconds(process_id)
                outcomes.clear()
            for selected, _ in selector.select(0.002):
                role, connection, request = selected.data
                reply = connection.read_reply()
                outcomes[role, reply.code if isinstance(reply, ReplyError) else "ok"] += 1
                connection.send_command(*request)
        core_count = (read_cpu_seconds(process_id) - start_cpu_seconds) / MEASURED_SECONDS
        error_count = sum(count for (_, code), count in outcomes.items() if code != "ok")
        return error_count > MAX_ERROR_COUNT, (
            f"{consumer_count} idle consumers: the primary used {core_count:.2f} cores; "
            f"replies in {MEASURED_SECONDS} s: {dict(outcomes)}"
        )


run_script(check_promise, lambda parser: parser.add_argument("--consumers", type=int, default=2500))
