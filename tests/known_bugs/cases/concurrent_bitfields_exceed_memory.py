"""Promise: `memory` bounds the process; intermediate results count as client memory.

Trigger: 200 clients each send one BITFIELD_RO of 5,400 scattered GETs (170 KB) on a 64 MiB bitmap,
to a node with 1 GiB.
Expected: each request succeeds or fails, and the process stays within its memory.
Actual: each request keeps every 1 KiB page that it has read until it ends, uncharged, and yields
meanwhile. The process reaches twice its memory.
The control sends requests of the same size whose fields are adjacent.
"""

from harness.resp import Connection, ReplyError, encode_request
from multi_host_cluster import MultiHostCluster, run_script
from process_support import read_peak_mib

MEMORY_MIB = 1024
CLIENT_COUNT = 200
FIELD_COUNT = 5400
BITMAP_BIT_COUNT = 64 << 23
PAGE_BIT_COUNT = 8192


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        primary = cluster.get_primary(0)
        connections = [Connection(primary["address"]) for _ in range(CLIENT_COUNT)]
        connections[0].execute_command("SETBIT", "bitmap", BITMAP_BIT_COUNT - 1, 1)
        stride = 8 if arguments.control else 2 * PAGE_BIT_COUNT
        offsets = (2000 * PAGE_BIT_COUNT - 2 + index * stride for index in range(FIELD_COUNT))
        operations = (part for offset in offsets for part in ("GET", "u8", offset))
        request = encode_request("BITFIELD_RO", "bitmap", *operations)
        for connection in connections:
            connection.socket.sendall(request)
        error_count = sum(isinstance(each.read_reply(), ReplyError) for each in connections)
        peak_mib = read_peak_mib(cluster, primary["node"])
        return peak_mib > MEMORY_MIB, (
            f"peak RSS {peak_mib} MiB with memory={MEMORY_MIB} MiB, for {CLIENT_COUNT} requests of "
            f"{len(request)} bytes; {error_count} errors"
        )


run_script(check_promise)
