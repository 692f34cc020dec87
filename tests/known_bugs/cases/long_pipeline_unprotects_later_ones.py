"""Promise: after TRYAGAIN, the pipeline's later requests on that slot are refused too.

Trigger: while a key is overloaded, a client sends one refused pipeline that lasts 1.2 s. It then
sends pipelines of about 200 ms, and reads all replies of each before the next.
Expected: in each short one, no write executes after a refused one. Actual: most of them do.
In the control, the first pipeline is short too.
"""

import time
from contextlib import ExitStack

from harness.resp import Connection, ReplyError
from multi_host_cluster import MultiHostCluster, run_script

HOT_KEY, LIST_KEY = "{cart}total", "{cart}events"
NODE_FLAGS = {"--segment-size": "4MiB", "--commit-interval": "5ms", "--group-commit": "fixed"}
WAITER_COUNT = 300


def count_reordered_writes(connection, duration_seconds):
    """Returns the number of writes that executed after the first refusal, or None without one."""
    request_count, deadline = 0, time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        is_hot = request_count % 100 == 19
        connection.send_command(*(("INCR", HOT_KEY) if is_hot else ("RPUSH", LIST_KEY, "event")))
        request_count += 1
        time.sleep(0.001)
    is_refused = [isinstance(connection.read_reply(), ReplyError) for _ in range(request_count)]
    return is_refused[is_refused.index(True) :].count(False) if True in is_refused else None


def check_promise(arguments):
    with MultiHostCluster(node_flags=NODE_FLAGS) as cluster, ExitStack() as stack:
        address = cluster.get_primary(0)["address"]
        connection, holder, *waiters = (
            stack.enter_context(Connection(address)) for _ in range(WAITER_COUNT + 2)
        )
        holder.send_command("EVAL", "repeat until false", 1, HOT_KEY)
        time.sleep(0.1)
        for waiter in waiters:
            waiter.send_command("GET", HOT_KEY)
        time.sleep(0.5)
        count_reordered_writes(connection, 0.2 if arguments.control else 1.2)
        counts = [count_reordered_writes(connection, 0.2) for _ in range(5)]
    return any(counts), f"writes that executed after a refusal, in each short pipeline: {counts}"


run_script(check_promise)
