"""Promise O7: the resident size stays below `memory`, brief bursts excepted.

Trigger: 8,000 clients (the limit is 10,000 per port) each have one SET of 60 KB queued in a
MULTI. With --load transaction, one client instead copies a 60 MiB value three times in a MULTI.
Expected: the resident size stays below 256 MiB. Actual: it is a multiple of that.
The control uses 100 clients.
"""

import os
import resource
import socket
import time

from harness.resp import encode_request
from multi_host_cluster import MIB, MultiHostCluster, run_script

LIMIT_MIB = 256


def check_promise(arguments):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with MultiHostCluster(node_flags={"--memory": f"{LIMIT_MIB}MiB"}) as cluster:
        primary, connection, sockets = cluster.get_primary(0), cluster.connect_to_primary(0), []
        if arguments.load == "transaction" and not arguments.control:
            connection.execute_command("SET", "{a}", os.urandom(60 * MIB))
            connection.execute_pipeline(
                [("MULTI",), *(("COPY", "{a}", f"{{a}}{index}") for index in range(3)), ("EXEC",)]
            )
        else:
            host, port = primary["address"].split(":")
            request = encode_request("MULTI") + encode_request("SET", "cart", b"x" * 60_000)
            for _ in range(100 if arguments.control else 8000):
                sockets.append(socket.create_connection((host, int(port)), 10))
                sockets[-1].sendall(request)
        time.sleep(15)
        status = cluster.read_process_status(primary["node"])
        resident_mib, peak_mib = (int(status[key][0]) // 1024 for key in ("VmRSS", "VmHWM"))
        conditions = [condition["name"] for condition in cluster.get_status()["conditions"]]
        return resident_mib > LIMIT_MIB or peak_mib > 2 * LIMIT_MIB, (
            f"memory={LIMIT_MIB} MiB; resident {resident_mib} MiB after 15 s, peak {peak_mib} MiB; "
            f"conditions {conditions}"
        )


run_script(
    check_promise,
    lambda parser: parser.add_argument(
        "--load", choices=["connections", "transaction"], default="connections"
    ),
)
