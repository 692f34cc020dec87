"""A minimal blocking RESP2 and RESP3 client."""

import binascii
import os
import socket
import ssl
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Self

SLOT_COUNT = 16384
# These errors mean that the command was not executed.
_RETRYABLE_CODES = frozenset({"MOVED", "TRYAGAIN", "TRYAGAINLATER", "CLUSTERDOWN", "LOADING"})

Argument = bytes | str | int | float


class ReplyError(Exception):
    """An error reply."""

    @property
    def code(self) -> str:
        return str(self).partition(" ")[0]


def _encode_argument(argument: Argument) -> bytes:
    return argument if isinstance(argument, bytes) else str(argument).encode()


def encode_request(*arguments: Argument) -> bytes:
    fields = (b"$%d\r\n%s\r\n" % (len(data), data) for data in map(_encode_argument, arguments))
    return b"*%d\r\n%s" % (len(arguments), b"".join(fields))


def compute_slot(key: Argument) -> int:
    name = _encode_argument(key)
    tag, closing_brace, _ = name.partition(b"{")[2].partition(b"}")
    return binascii.crc_hqx(tag if tag and closing_brace else name, 0) % SLOT_COUNT


class Connection:
    """One connection to HOST:PORT.

    Simple strings are returned as str, bulk and verbatim strings as bytes, maps as dict, and
    other aggregates as list. Like `pinkv`, it uses PINKV_TLS_CA_FILE and PINKV_ADMIN_PASSWORD.
    """

    def __init__(
        self, address: str, timeout: float = 60, environment: Mapping[str, str] = os.environ
    ) -> None:
        host, _, port = address.rpartition(":")
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if ca_file := environment.get("PINKV_TLS_CA_FILE"):
            tls_context = ssl.create_default_context(cafile=ca_file)
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self._reader = self.socket.makefile("rb")
        if password := environment.get("PINKV_ADMIN_PASSWORD"):
            self.execute_command("AUTH", "admin", password)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._reader.close()
        self.socket.close()

    def execute_command(self, *arguments: Argument) -> Any:
        """Returns the reply, or raises ReplyError."""
        [reply] = self.execute_pipeline([arguments])
        if isinstance(reply, ReplyError):
            raise reply
        return reply

    def execute_pipeline(self, commands: Iterable[Sequence[Argument]]) -> list[Any]:
        """Sends all commands and then reads their replies. Errors are returned, not raised."""
        requests = [encode_request(*command) for command in commands]
        self.socket.sendall(b"".join(requests))
        return [self.read_reply() for _ in requests]

    def send_command(self, *arguments: Argument) -> None:
        self.socket.sendall(encode_request(*arguments))

    def read_reply(self) -> Any:
        """Returns the next reply, possibly a ReplyError. Raises ConnectionError at end of file."""
        marker, text = self.read_token()
        match marker:
            case "+":
                return text.decode(errors="replace")
            case "-":
                # A node adds this prefix to the refusals of a client that may be phpredis.
                return ReplyError(text.removeprefix(b"CLUSTERDOWN-").decode(errors="replace"))
            case ":":
                return int(text)
            case ",":
                return float(text)
            case "#":
                return text == b"t"
            case "_" | "$-1" | "*-1":
                return None
            case "$":
                return text
            case "=":
                return text.partition(b":")[2]
            case "*" | "~" | ">":
                return [self.read_reply() for _ in range(int(text))]
            case "%":
                return {self.read_reply(): self.read_reply() for _ in range(int(text))}
        raise ValueError(f"unknown reply type {marker!r}")

    def read_token(self) -> tuple[str, bytes]:
        """Returns the next type marker and its payload; an aggregate's payload is its length."""
        line = self._reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        if line in (b"$-1\r\n", b"*-1\r\n"):
            return line[:-2].decode(), b""
        marker, text = chr(line[0]), line[1:-2]
        if marker not in "$=":
            return marker, text
        payload = self._reader.read(int(text) + 2)
        if len(payload) < int(text) + 2:
            raise ConnectionError("the server closed the connection inside a bulk string")
        return marker, payload[:-2]


class ClusterClient:
    """Routes a command by its first argument, and retries it only if it was not executed.

    A connection that fails after the request was sent raises OSError: the outcome is unknown.
    """

    def __init__(self, seeds: Sequence[str], timeout: float = 60) -> None:
        self._seeds = list(seeds)
        self._timeout = timeout
        self._connections: dict[str, Connection] = {}
        self._routes: dict[int, str] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def execute_command(self, name: str, key: Argument, *arguments: Argument) -> Any:
        slot = compute_slot(key)
        deadline = time.monotonic() + self._timeout
        retry_delay = 0.0
        while True:
            address = self._routes.pop(slot, None) or self._rotate_seeds()
            reply = self._send_request(address, (name, key, *arguments))
            if not isinstance(reply, Exception):
                self._routes[slot] = address
                return reply
            is_retryable = not isinstance(reply, ReplyError) or reply.code in _RETRYABLE_CODES
            if not is_retryable or time.monotonic() > deadline:
                raise reply
            if isinstance(reply, ReplyError) and reply.code == "MOVED":
                self._routes[slot] = str(reply).split()[2]
            time.sleep(retry_delay)
            retry_delay = 0.01

    def _rotate_seeds(self) -> str:
        self._seeds.append(self._seeds.pop(0))
        return self._seeds[-1]

    def _send_request(self, address: str, command: Sequence[Argument]) -> Any:
        """Returns the reply, or the OSError that prevented connecting."""
        if address not in self._connections:
            try:
                self._connections[address] = Connection(address, self._timeout)
            except OSError as error:
                return error
        try:
            return self._connections[address].execute_pipeline([command])[0]
        except OSError:
            self._connections.pop(address).close()
            raise
