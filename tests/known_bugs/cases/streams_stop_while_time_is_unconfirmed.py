"""Promise: while the time is unconfirmed, only TTL commands, due keys, TIME and scans that meet a
TTL get TRYAGAIN. Other requests are served.

Trigger: all clocks step forward by 40 s. No key has a TTL.
Expected: XADD with `*` and XREADGROUP are served, as INCR is. Actual: both wait 8 s and get
TRYAGAIN, so every stream producer and consumer stops until the shard follows the step.
The control leaves the clocks alone.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.resp import Connection, ReplyError
from multi_host_cluster import MultiHostCluster, run_script
from shifted_clocks import create_clock_environment, set_clock_offset

STEP_SECONDS = 40
COMMANDS = [
    ("XADD", "events", "*", "field", "value"),
    ("XREADGROUP", "GROUP", "group", "worker", "STREAMS", "jobs", ">"),
]


def check_promise(arguments):
    with MultiHostCluster(
        node_flags={"--segment-size": "4MiB"},
        prepare_node=lambda cluster, name: create_clock_environment(cluster, name, 0),
    ) as cluster:
        address = cluster.get_primary(0)["address"]
        connection = Connection(address)
        connection.execute_command("XGROUP", "CREATE", "jobs", "group", "0", "MKSTREAM")
        connection.execute_command("XADD", "jobs", "*", "field", "value")
        if not arguments.control:
            for name in cluster.seeds:
                set_clock_offset(cluster, name, STEP_SECONDS)
        time.sleep(2)
        connection.execute_command("INCR", "counter")

        def execute_command(command):
            return Connection(address).execute_pipeline([command])[0]

        with ThreadPoolExecutor() as executor:
            replies = list(executor.map(execute_command, COMMANDS))
        is_refused = any(isinstance(reply, ReplyError) for reply in replies)
        return is_refused, f"INCR succeeded; XADD: {replies[0]!r}; XREADGROUP: {replies[1]!r}"


run_script(check_promise)
