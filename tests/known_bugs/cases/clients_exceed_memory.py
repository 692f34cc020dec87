"""Promise O7: a node's resident size stays below `memory`.

Trigger: with `--load replies`, 9,900 clients pipeline reads of a 60 KB value and read no reply.
With `--load requests`, 8,000 clients each queue a SET of 60 KB in a MULTI block.
Expected: the primary's resident size stays below 256 MiB. Actual: it exceeds that briefly.
The control uses 20 clients.
"""

import resource
import time

from harness import Connection, encode_request
from multi_host_cluster import MultiHostCluster, run_script

MEMORY_MIB = 256
VALUE = bytes(60_000)
# The number of clients, and the input of each.
LOADS = {
    "replies": (9900, encode_request("GET", "cart") * 5),
    "requests": (8000, encode_request("MULTI") + encode_request("SET", "cart", VALUE)),
}


def check_promise(arguments):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    client_count, requests = LOADS[arguments.load]
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        cluster.create_client().execute_command("SET", "cart", VALUE)
        primary = cluster.get_primary(0)
        connection_count = 20 if arguments.control else client_count
        connections = [Connection(primary["address"]) for _ in range(connection_count)]
        for connection in connections:
            connection.socket.sendall(requests)
        time.sleep(15)
        status = cluster.read_process_status(primary["node"])
        resident_mib, peak_mib = (int(status[name][0]) // 1024 for name in ("VmRSS", "VmHWM"))
        return peak_mib > MEMORY_MIB, f"peak {peak_mib} MiB, and {resident_mib} MiB after 15 s"


run_script(
    check_promise, lambda parser: parser.add_argument("--load", choices=LOADS, required=True)
)
