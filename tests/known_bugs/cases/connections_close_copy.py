"""Idle client connections take the descriptors that storage needs, which closes the primary's copy.

Promises: M5, where a lack of descriptors means `connections_refused`; C10; L13.
Trigger: nodes with a hard limit of 1,024 descriptors; 1,100 idle connections to the primary.
Expected: the excess connections wait or are refused, and an established client keeps writing.
Actual: the next file creation gets EMFILE, which counts as an I/O error. The copy closes with all
its connections. Repeated failures mark the intact copy as *.damaged.
Control: --control opens 500 connections.
"""

import resource
import socket
import time

from harness.resp import ReplyError
from storage_cluster import Cluster, run_main

DURATION = 15


class LimitedCluster(Cluster):
    def start_process(self, name, command):
        super().start_process(name, ["prlimit", "--nofile=1024:1024", *command])


def check_established_client(is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with LimitedCluster(13680, ["--checkpoint-interval", "2s"]) as cluster:
        primary = cluster.get_primary()
        connection = cluster.connect_to_primary(timeout=10)
        connection.execute_command("SET", "key", "value")
        idle_sockets = [socket.socket() for _ in range(500 if is_control else 1100)]
        for idle_socket in idle_sockets:
            idle_socket.setblocking(False)
            idle_socket.connect_ex(connection.socket.getpeername())
        try:
            for _ in range(DURATION * 10):
                connection.execute_command("SET", "key", "value")
                time.sleep(0.1)
        except (ReplyError, OSError) as error:
            lines = [
                line
                for line in cluster.read_log(primary["node"]).splitlines()
                if "has stopped" in line
            ]
            return (
                1 if lines else 2
            ), f"the established client got {error!r}; the primary logged {lines[:1]}"
        return (
            0,
            f"the established client wrote for {DURATION} s beside {len(idle_sockets)} idle "
            f"connections",
        )


if __name__ == "__main__":
    run_main(check_established_client)
