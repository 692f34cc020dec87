"""Promise: `memory` bounds the whole process.

Trigger: 2,000 connections subscribe to one channel on a node with 1 GiB, and read all that they
get. One PUBLISH sends 1 MiB. Expected: the node stays below `memory`; it may refuse the message or
close subscribers. Actual: it copies the message for every subscriber at once, without testing any
limit. The control has 20 subscribers.
"""

import selectors

from harness.resp import Connection
from multi_host_cluster import MIB, MultiHostCluster, run_script
from process_support import raise_open_file_limit, read_peak_mib

MEMORY_MIB = 1024


def read_until_idle(subscribers):
    """Returns the number of bytes that arrived before a pause of 3 s."""
    selector, buffer, byte_count = selectors.DefaultSelector(), bytearray(MIB), 0
    for subscriber in subscribers:
        selector.register(subscriber.socket, selectors.EVENT_READ)
    timeout = 20
    while selector.get_map() and (events := selector.select(timeout)):
        timeout = 3
        for key, _ in events:
            try:
                size = key.fileobj.recv_into(buffer)
            except ConnectionError:
                size = 0
            byte_count += size
            if size == 0:
                selector.unregister(key.fileobj)
    return byte_count


def check_promise(arguments):
    raise_open_file_limit()
    node_flags = {"--memory": f"{MEMORY_MIB}MiB", "--segment-size": "4MiB"}
    with MultiHostCluster(node_flags=node_flags) as cluster:
        primary = cluster.get_primary(0)
        subscriber_count = 20 if arguments.control else arguments.subscriber_count
        subscribers = [Connection(primary["address"]) for _ in range(subscriber_count)]
        for subscriber in subscribers:
            subscriber.execute_command("SUBSCRIBE", "catalog")
        with Connection(primary["address"]) as publisher:
            publisher.send_command("PUBLISH", "catalog", b"x" * arguments.message_bytes)
            byte_count = read_until_idle(subscribers)
        peak_mib = read_peak_mib(cluster, primary["node"])
        has_failed_over = cluster.get_primary(0)["node"] != primary["node"]
    return peak_mib > MEMORY_MIB, (
        f"the node peaked at {peak_mib} of {MEMORY_MIB} MiB; the subscribers received "
        f"{byte_count // MIB} MiB; has_failed_over={has_failed_over}"
    )


def add_arguments(parser):
    parser.add_argument("--subscriber-count", type=int, default=2000)
    parser.add_argument("--message-bytes", type=int, default=MIB)


run_script(check_promise, add_arguments)
