"""Unread replies are no longer charged to the client memory once a connection's session has ended.

Promises: C10, C11, O7 (all replies share the client memory limit; the resident size stays below
`memory`) and S5 (the limits before login).

Trigger, default: 250 connections that never log in send 64 inline `HELLO 3 <64 KB>` requests, whose
errors quote the option, and do not read. With --authenticated: 30 connections of the user
`readonly` send 50 GETs of a 1 MiB value and QUIT, and do not read.
Control: 63 requests instead of 64, or no QUIT, so that the sessions stay open.

Expected: the peak resident size stays below `--memory 512MiB`.
Actual: it grows linearly with the connection count, while `mem_clients_normal` is 0.
"""

import os
import socket
import sys
import time
from contextlib import suppress

from guard_support import MIB, create_cluster, read_memory_mib, run_check
from harness.resp import encode_request
from verdict import BUG_SHOWS, IS_CONTROL, PROMISE_HOLDS

MEMORY_MIB = 512
IS_AUTHENTICATED = "--authenticated" in sys.argv


def open_connection(address):
    """Returns a socket with an Ethernet segment size and a small receive buffer."""
    host, _, port = address.rpartition(":")
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    client.settimeout(5)
    client.connect((host, int(port)))
    return client


def check_promise():
    os.environ.update(
        PINKV_ADMIN_PASSWORD="a" * 32,
        PINKV_READONLY_PASSWORD="r" * 32,
        PINKV_CLUSTER_SECRET="s" * 32,
    )
    if IS_AUTHENTICATED:
        max_connection_count, delay_seconds = 30, 0.1
        requests = encode_request("AUTH", "readonly", "r" * 32) + encode_request("GET", "key") * 50
        requests += b"" if IS_CONTROL else encode_request("QUIT")
    else:
        max_connection_count, delay_seconds = 250, 0.02
        requests = (b"HELLO 3 " + b"x" * 65000 + b"\r\n") * (63 if IS_CONTROL else 64)
    with create_cluster("--memory", f"{MEMORY_MIB}MiB") as cluster:
        primary = cluster.get_primary(cluster.find_shard(0))
        administrator = cluster.connect_to_primary("key")
        administrator.execute_command("SET", "key", b"v" * MIB)
        clients = []
        # The login timeout of 10 s would end the sessions of the control.
        deadline = time.monotonic() + 7
        while len(clients) < max_connection_count and time.monotonic() < deadline:
            clients.append(open_connection(primary["address"]))
            clients[-1].settimeout(0.2)
            with suppress(OSError):  # The node has paused or closed the connection.
                clients[-1].sendall(requests)
            time.sleep(delay_seconds)
        time.sleep(1)
        peak_mib = read_memory_mib(cluster.get_pid(primary["node"]))
        information = administrator.execute_command("INFO", "memory").decode()
        charged_mib = int(information.split("mem_clients_normal:")[1].split()[0]) // MIB
        for client in clients:
            client.close()
    return (
        BUG_SHOWS if peak_mib > MEMORY_MIB else PROMISE_HOLDS,
        f"connections={len(clients)} authenticated={IS_AUTHENTICATED} memory={MEMORY_MIB} MiB "
        f"peak_resident={peak_mib} MiB mem_clients_normal={charged_mib} MiB",
    )


run_check(check_promise)
