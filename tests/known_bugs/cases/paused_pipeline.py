"""Promise: once a request gets MOVED or TRYAGAIN, no later write of its pipeline executes.

Trigger: a client sends the first APPEND of a pipeline to a replica, and stalls before the second
while that copy becomes the primary. It reads the replies only afterwards, and repeats the refused
requests. Expected: the value is "ab". Actual: "ba". The control sends both before the failover.
"""

import socket
import time

from multi_host_cluster import MultiHostCluster, run_script, wait_until

SUFFIXES = ("a", "b")


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        replica = cluster.get_copies(0, "replica")[0]
        host, port = replica["address"].split(":")
        requests = [f"APPEND key {suffix}\r\n".encode() for suffix in SUFFIXES]
        early_count = 2 if arguments.control else 1
        with socket.create_connection((host, int(port)), timeout=30) as connection:
            connection.sendall(b"".join(requests[:early_count]))
            cluster.run_admin_command("failover", "--shard", 0, "--to-node", replica["node"])
            wait_until(lambda: cluster.get_primary(0)["node"] == replica["node"], "the failover")
            time.sleep(1)
            connection.sendall(b"".join(requests[early_count:]))
            with connection.makefile() as reader:
                replies = [reader.readline().strip() for _ in requests]
        client = cluster.create_client()
        for suffix, reply in zip(SUFFIXES, replies, strict=True):
            if reply.startswith("-"):
                client.execute_command("APPEND", "key", suffix)
        value = client.execute_command("GET", "key")
        return value != b"ab", f"the replies were {replies}, and the value is {value!r}"


run_script(check_promise)
