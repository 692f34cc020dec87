"""Promise: a burst causes no refusal, until unsent replies near a twelfth of `memory`.

Trigger: an otherwise idle primary with 512 MiB has more data than memory, so its cache is full. 200
connections each send one pipeline of 25 GETs of cached 4 KB values: 19 MiB of replies, against a
documented limit of 42 MiB. Expected: all are answered. Actual: about half get TRYAGAIN, because a
node with full caches grants its clients only 8 MiB. The control stores only the values that it
reads.
"""

import time

from cache_support import CACHED_VALUE, create_cluster, fill_value_cache
from harness.resp import Connection, ReplyError, encode_request
from multi_host_cluster import execute_commands, run_script
from process_support import (
    read_peak_mib,
)

MEMORY_MIB = 512
CONNECTION_COUNT = 200
BURST_COUNT = 3
READS = [("GET", f"product:{index}") for index in range(25)]


def check_promise(arguments):
    with create_cluster(MEMORY_MIB) as cluster:
        primary = cluster.get_primary(0)
        connections = [Connection(primary["address"]) for _ in range(CONNECTION_COUNT)]
        if not arguments.control:
            fill_value_cache(cluster, MEMORY_MIB)
        execute_commands(connections[0], [("SET", key, CACHED_VALUE) for _, key in READS])
        pipeline = b"".join(encode_request(*command) for command in READS)
        refusal_counts = []
        for _ in range(BURST_COUNT):
            time.sleep(2)
            execute_commands(connections[0], READS)
            for connection in connections:
                connection.socket.sendall(pipeline)
            replies = [connection.read_reply() for connection in connections for _ in READS]
            refusal_counts.append(sum(isinstance(reply, ReplyError) for reply in replies))
        peak_mib = read_peak_mib(cluster, primary["node"])
    return any(refusal_counts), (
        f"of {len(replies)} GETs per burst, {refusal_counts} were refused; the node peaked at "
        f"{peak_mib} of {MEMORY_MIB} MiB"
    )


run_script(check_promise)
