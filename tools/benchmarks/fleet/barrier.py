"""Keeps the load hosts in step. Each runs the steps of its own command line."""

import json
import socket
from contextlib import ExitStack
from typing import Any, TextIO

from benchmarks.fleet.layout import Fleet
from benchmarks.scenarios.link_probe import connect_when_listening

_JOIN_TIMEOUT_SECONDS = 600


class Barrier:
    """All load hosts must call the same methods in the same order. Values travel as JSON."""

    def __init__(self, fleet: Fleet, host_index: int, resources: ExitStack) -> None:
        self.is_first_host = host_index == 0
        if self.is_first_host:
            with socket.create_server(fleet.barrier_endpoint) as listener:
                listener.settimeout(_JOIN_TIMEOUT_SECONDS)
                connections = [listener.accept()[0] for _ in fleet.load_hosts[1:]]
        else:
            connections = [connect_when_listening(fleet.barrier_endpoint)]
        self._streams = [
            (resources.enter_context(connection), connection.makefile())
            for connection in connections
        ]

    def gather_values(self, value: object) -> list[Any]:
        """Returns every host's `value` on the first host, and an empty list on the others."""
        if self.is_first_host:
            return [value, *(_receive_value(reader) for _, reader in self._streams)]
        self._send_value(value)
        return []

    def broadcast_value(self, value: object) -> Any:
        """Returns the first host's `value`."""
        if not self.is_first_host:
            return _receive_value(self._streams[0][1])
        self._send_value(value)
        return value

    def wait_for_all_hosts(self) -> None:
        self.gather_values(None)
        self.broadcast_value(None)

    def _send_value(self, value: object) -> None:
        for connection, _ in self._streams:
            connection.sendall(json.dumps(value).encode() + b"\n")


def _receive_value(reader: TextIO) -> Any:
    if not (line := reader.readline()):
        raise RuntimeError("another load host has exited; see its output")
    return json.loads(line)
