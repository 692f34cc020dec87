"""Promise: a node stays within its `memory`.

Trigger: 200 connections each remove 9,999 members of their own sorted set with ZREMRANGEBYRANK.
Expected: the primary stays below 256 MiB. Actual: it exceeds that. The control has 8 connections.
"""

from harness.resp import encode_request
from multi_host_cluster import MultiHostCluster, run_script

MEMORY_MIB = 256
PAIRS = [part for index in range(10_000) for part in (index, f"member-{index:06}")]


def check_promise(arguments):
    template = encode_request("ZADD", "######", *PAIRS)
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        node = cluster.get_primary(0)["node"]
        count = 8 if arguments.control else 200
        connections = {b"%06d" % index: cluster.connect_to_primary(0) for index in range(count)}
        for key, connection in connections.items():
            connection.socket.sendall(template.replace(b"######", key))
            connection.read_reply()
        for key, connection in connections.items():
            connection.send_command("ZREMRANGEBYRANK", key, 1, -1)
        for connection in connections.values():
            connection.read_reply()
        peak_mib = int(cluster.read_process_status(node)["VmHWM"][0]) // 1024
        return peak_mib > MEMORY_MIB, f"the primary peaked at {peak_mib} of {MEMORY_MIB} MiB"


run_script(check_promise)
