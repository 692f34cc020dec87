"""Promise: `memory` bounds the whole process.

Trigger: 300 connections subscribe to one channel on a node with 1 GiB, and then stop reading. One
PUBLISH sends 8 MiB.
Expected: the node stays below `memory`; it may refuse the message or close subscribers.
Actual: it keeps a copy of the message for every subscriber, without testing any limit.
The control has 20 subscribers.
"""

from contextlib import suppress

from harness.resp import Connection
from multi_host_cluster import MIB, MultiHostCluster, run_script, wait_until
from process_support import read_peak_mib

MEMORY_MIB = 1024
DELIVERY_TIMEOUT_SECONDS = 30


def check_promise(arguments):
    node_flags = {"--memory": f"{MEMORY_MIB}MiB", "--segment-size": "4MiB"}
    with MultiHostCluster(node_flags=node_flags) as cluster:
        primary = cluster.get_primary(0)
        subscribers = [
            Connection(primary["address"]) for _ in range(20 if arguments.control else 300)
        ]
        for subscriber in subscribers:
            subscriber.execute_command("SUBSCRIBE", "catalog")
        with Connection(primary["address"]) as publisher, suppress(TimeoutError):
            publisher.send_command("PUBLISH", "catalog", b"x" * (8 * MIB))
            wait_until(
                lambda: read_peak_mib(cluster, primary["node"]) > 1.5 * MEMORY_MIB,
                "the node is far above its memory",
                DELIVERY_TIMEOUT_SECONDS,
            )
        peak_mib = read_peak_mib(cluster, primary["node"])
    return peak_mib > MEMORY_MIB, f"the node peaked at {peak_mib} of {MEMORY_MIB} MiB"


run_script(check_promise)
