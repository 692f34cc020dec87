"""Promise: a node stays within its `memory`.

Trigger: 200 connections each repeat a ZADD of 10,000 new members. Expected: the primary stays below
256 MiB. Actual: it needs about twice that. The control has 8 connections.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness.resp import ReplyError, encode_request
from multi_host_cluster import MultiHostCluster, run_script

MEMORY_MIB = 256
PAIRS = [part for index in range(10_000) for part in (index, f"member-{index:06}")]


def write_members(index, connection, template):
    with suppress(OSError, ReplyError):
        for round_index in range(3):
            key = b"%04d-%d" % (index, round_index)
            connection.socket.sendall(template.replace(b"######", key))
            connection.read_reply()


def check_promise(arguments):
    template = encode_request("ZADD", "######", *PAIRS)
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        node = cluster.get_primary(0)["node"]
        count = 8 if arguments.control else 200
        connections = [cluster.connect_to_primary(0) for _ in range(count)]
        with ThreadPoolExecutor(count) as executor:
            list(executor.map(write_members, range(count), connections, [template] * count))
        peak_mib = int(cluster.read_process_status(node)["VmHWM"][0]) // 1024
        return peak_mib > MEMORY_MIB, f"the primary peaked at {peak_mib} of {MEMORY_MIB} MiB"


run_script(check_promise)
