"""Promise O7: a node's resident size stays below `memory`.

Trigger: 2,000 clients pipeline 200 reads of a 60 KB value each, and read no reply.
Expected: the primary's resident size stays below 256 MiB. Actual: it exceeds that briefly.
The control uses 20 clients.
"""

import resource
import time

from harness import Connection, encode_request
from multi_host_cluster import MultiHostCluster, run_script

MEMORY_MIB = 256
VALUE = bytes(60_000)
CLIENT_COUNT = 2000
REQUESTS = encode_request("GET", "cart") * 200


def check_promise(arguments):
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
