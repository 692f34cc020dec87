"""Measures what plain TCP carries between two hosts. A virtual link may not reach its throttle."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import wait_until

_STREAM_COUNT = 4
_DURATION_SECONDS = 4
_TIMEOUT_SECONDS = 60
_CHUNK_BYTES = 1 << 18


def connect_when_listening(address: tuple[str, int]) -> socket.socket:
    def try_connect() -> socket.socket | None:
        with suppress(OSError):
            return socket.create_connection(address)
        return None

    return wait_until(try_connect, f"{address} listens")


def receive_probe(address: tuple[str, int]) -> None:
    def discard_stream(_: int) -> None:
        buffer = bytearray(_CHUNK_BYTES)
        with listener.accept()[0] as connection:
            while connection.recv_into(buffer):
                pass

    with socket.create_server(address) as listener, ThreadPoolExecutor(_STREAM_COUNT) as executor:
        listener.settimeout(_TIMEOUT_SECONDS)
        list(executor.map(discard_stream, range(_STREAM_COUNT)))


def send_probe(address: tuple[str, int]) -> float:
    """Returns the bytes per second that arrived."""
    chunk = os.urandom(_CHUNK_BYTES)
    connections = [connect_when_listening(address) for _ in range(_STREAM_COUNT)]
    start_time = time.monotonic()

    def send_stream(connection: socket.socket) -> int:
        byte_count = 0
        with connection:
            while time.monotonic() < start_time + _DURATION_SECONDS:
                connection.sendall(chunk)
                byte_count += len(chunk)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        return byte_count

    with ThreadPoolExecutor(_STREAM_COUNT) as executor:
        return sum(executor.map(send_stream, connections)) / (time.monotonic() - start_time)
