"""Ranges of loopback ports that no concurrent user of this module gets.

A block of ports is locked by binding an abstract Unix socket, which works across users and which
the kernel releases on any exit. All ports are below the ephemeral range, so an outgoing connection
cannot take the port of a stopped node. PINKV_PORT_RANGE=FIRST-LAST selects other ports.
"""

import errno
import math
import os
import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from harness.polling import wait_until

LOOPBACK_HOST = "127.0.0.1"
_BLOCK_SIZE = 50
# The archived clusters in tests/cluster/released keep their ports, which are above this range.
DEFAULT_PORTS = range(19000, 24000)
_DEFAULT_RANGE = f"{DEFAULT_PORTS[0]}-{DEFAULT_PORTS[-1]}"


def _lock_ports(ports: range) -> ExitStack | None:
    """Returns the locks, or None if a port is reserved or has a listener."""
    locks = ExitStack()
    try:
        for port in ports[::_BLOCK_SIZE]:
            locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0pinkv-ports-{port}")
        for port in ports:
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind((LOOPBACK_HOST, port))
    except OSError as error:
        locks.close()
        if error.errno != errno.EADDRINUSE:
            raise
        return None
    return locks


def _lock_free_ports(port_count: int) -> tuple[range, ExitStack] | None:
    first, last = map(int, os.environ.get("PINKV_PORT_RANGE", _DEFAULT_RANGE).split("-"))
    first = math.ceil(first / _BLOCK_SIZE) * _BLOCK_SIZE
    starts = range(first, last + 2 - port_count, math.ceil(port_count / _BLOCK_SIZE) * _BLOCK_SIZE)
    if not starts:
        raise ValueError(f"PINKV_PORT_RANGE {first}-{last} has fewer than {port_count} ports")
    for start in random.SystemRandom().sample(starts, len(starts)):
        ports = range(start, start + port_count)
        if locks := _lock_ports(ports):
            return ports, locks
    return None


@contextmanager
def reserve_ports(port_count: int) -> Iterator[range]:
    """Reserves `port_count` consecutive free ports, waiting for them if necessary."""
    ports, locks = wait_until(
        lambda: _lock_free_ports(port_count), f"{port_count} ports are free", 600, interval=0.5
    )
    with locks:
        yield ports
