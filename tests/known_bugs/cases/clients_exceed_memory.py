"""Promise O7: a node's resident size stays below `memory`.

Trigger: 5,000 clients pipeline 200 reads of a 60 KB value each, and read no reply. Socket buffers
are 64 KiB, because with larger ones the kernel takes a varying part of the replies.
Expected: the primary's resident size stays below 256 MiB. Actual: it exceeds that briefly.
The control uses 20 clients.
"""

import resource
import socket
import time
from pathlib import Path

from harness import Connection, encode_request
from multi_host_cluster import MultiHostCluster, run_script

MEMORY_MIB = 256
VALUE = bytes(60_000)
CLIENT_COUNT = 5000
REQUESTS = encode_request("GET", "cart") * 200


def limit_socket_buffers():
    if socket.if_nameindex() != [(1, "lo")]:
        raise RuntimeError("this case changes TCP settings, so it needs its own network namespace")
    for name in ("tcp_rmem", "tcp_wmem"):
        Path("/proc/sys/net/ipv4", name).write_text("4096 65536 65536")


def check_promise(arguments):
    limit_socket_buffers()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        cluster.create_client().execute_command("SET", "cart", VALUE)
        primary = cluster.get_primary(0)
        connection_count = 20 if arguments.control else CLIENT_COUNT
        connections = [Connection(primary["address"]) for _ in range(connection_count)]
        for connection in connections:
            connection.socket.sendall(REQUESTS)
        time.sleep(15)
        status = cluster.read_process_status(primary["node"])
        resident_mib, peak_mib = (int(status[name][0]) // 1024 for name in ("VmRSS", "VmHWM"))
        return peak_mib > MEMORY_MIB, f"peak {peak_mib} MiB, and {resident_mib} MiB after 15 s"


run_script(check_promise)
