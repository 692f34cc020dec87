"""A client that never re-sends a request, and reports which shard answered it."""

import random
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from harness.resp import Argument, Connection, ReplyError, compute_slot, encode_request
from history.operation import ACKNOWLEDGED, FAILED, REFUSED, UNKNOWN, Operation

Command = Sequence[Argument]

_REFUSAL_CODES = {
    "MOVED",
    "TRYAGAIN",
    "TRYAGAINLATER",
    "CLUSTERDOWN",
    "LOADING",
    "READONLY",
    "EXECABORT",
}
_MIN_REFRESH_INTERVAL_SECONDS = 0.05
_MAX_REFRESH_INTERVAL_SECONDS = 1.0
_REFRESH_TIMEOUT_SECONDS = 0.3
# These requests ignore the routing map, to reach a deposed primary or a slot's former owner.
_MISROUTED_FRACTION = 0.05
_REPLICA_READ_FRACTION = 0.7


class Route(NamedTuple):
    address: str
    is_replica: bool = False
    is_misrouted: bool = False


class Response(NamedTuple):
    """The fields of an Operation that follow its argument."""

    result: Any
    outcome: str
    start_ns: int
    end_ns: int
    shard_id: int
    address: str
    is_replica: bool

    def make_operation(self, kind: str, key: str, argument: Any) -> Operation:
        return Operation(kind, key, argument, *self)


def _decode_reply(reply: Any) -> Any:
    if isinstance(reply, list):
        return [_decode_reply(element) for element in reply]
    if isinstance(reply, bytes):
        return reply.decode("latin-1")
    return str(reply) if isinstance(reply, ReplyError) else reply


def _classify_reply(reply: Any) -> str:
    if not isinstance(reply, ReplyError):
        return ACKNOWLEDGED
    return REFUSED if reply.code in _REFUSAL_CODES else FAILED


class RoutingClient:
    def __init__(self, seeds: Sequence[str], generator: random.Random, timeout: float) -> None:
        self._seeds = seeds
        self._generator = generator
        self._timeout = timeout
        self._connections: dict[str, tuple[Connection, int]] = {}
        self._slot_ranges: list[tuple[int, int, list[str]]] = []
        self._known_addresses: list[str] = []
        self._refresh_time = 0.0
        self._is_map_stale = True

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1][0].close()

    def close_connection(self, address: str) -> None:
        if address in self._connections:
            self._connections.pop(address)[0].close()

    def get_addresses(self, key: str) -> list[str]:
        """Returns the primary's address and then the replicas', or else a seed's."""
        slot = compute_slot(key)
        for first, last, addresses in self._slot_ranges:
            if first <= slot <= last:
                return addresses
        return [self._generator.choice(self._seeds)]

    def choose_route(self, key: str, is_read: bool) -> Route:
        self._refresh_map()
        primary, *replicas = self.get_addresses(key)
        if self._known_addresses and self._generator.random() < _MISROUTED_FRACTION:
            return Route(self._generator.choice(self._known_addresses), is_misrouted=True)
        if is_read and replicas and self._generator.random() < _REPLICA_READ_FRACTION:
            return Route(self._generator.choice(replicas), is_replica=True)
        return Route(primary)

    def send_pipeline(self, route: Route, commands: Sequence[Command]) -> list[Response]:
        responses: list[Response] = []
        start_ns, shard_id, unanswered_outcome = time.monotonic_ns(), -1, REFUSED

        def append_response(result: Any, outcome: str) -> None:
            server = (shard_id, route.address, route.is_replica)
            responses.append(Response(result, outcome, start_ns, time.monotonic_ns(), *server))
            self._is_map_stale |= outcome != ACKNOWLEDGED and not route.is_misrouted

        try:
            connection, shard_id = self._get_connection(route.address)
            request = b"".join(encode_request(*command) for command in commands)
            start_ns, unanswered_outcome = time.monotonic_ns(), UNKNOWN
            connection.socket.sendall(request)
            for _ in commands:
                reply = connection.read_reply()
                append_response(_decode_reply(reply), _classify_reply(reply))
        except OSError as error:
            self.close_connection(route.address)
            if route.address in self._known_addresses:
                self._known_addresses.remove(route.address)
            while len(responses) < len(commands):
                append_response(repr(error), unanswered_outcome)
        return responses

    def send_command(self, key: str, is_read: bool, command: Command) -> Response:
        return self.send_pipeline(self.choose_route(key, is_read), [command])[0]

    def send_transaction(self, key: str, is_read: bool, commands: Sequence[Command]) -> Response:
        route = self.choose_route(key, is_read)
        return self.send_pipeline(route, [["MULTI"], *commands, ["EXEC"]])[-1]

    def _get_connection(self, address: str) -> tuple[Connection, int]:
        if address not in self._connections:
            connection = Connection(address, self._timeout)
            self._connections[address] = (connection, -1)
            _, shard_name = connection.execute_pipeline([["READONLY"], ["CLUSTER", "MYSHARDID"]])
            if isinstance(shard_name, ReplyError):
                raise ConnectionError(f"CLUSTER MYSHARDID failed: {shard_name}")
            self._connections[address] = (connection, int(shard_name, 16))
        return self._connections[address]

    def _refresh_map(self) -> None:
        age = time.monotonic() - self._refresh_time
        if age < _MIN_REFRESH_INTERVAL_SECONDS:
            return
        if age < _MAX_REFRESH_INTERVAL_SECONDS and not self._is_map_stale:
            return
        try:
            with Connection(self._generator.choice(self._seeds), _REFRESH_TIMEOUT_SECONDS) as seed:
                rows = _decode_reply(seed.execute_command("CLUSTER", "SLOTS"))
        except (OSError, ReplyError):
            return
        finally:
            self._refresh_time = time.monotonic()
        self._is_map_stale = False
        self._slot_ranges = [
            (first, last, [f"{host}:{port}" for host, port, *_ in copies])
            for first, last, *copies in rows
        ]
        listed_addresses = (addresses for _, _, addresses in self._slot_ranges)
        self._known_addresses = sorted(set(self._known_addresses).union(*listed_addresses))
