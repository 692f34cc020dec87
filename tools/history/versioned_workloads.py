"""Objects with a version, which each write increments and each read returns."""

import json
from collections.abc import Sequence
from functools import partial
from typing import Any

from history.client import Command, Response
from history.models import expand_command, summarize_reply
from history.operation import ACKNOWLEDGED, FAILED, REFUSED, Operation
from history.workloads import Session, Workload, retry_until_acknowledged

LEADERBOARD_MEMBER_COUNT = 2000  # Far above the size at which a set moves to the range index.
_KEYS_PER_TYPE = 24
_FIELD_COUNT = 400
_WHOLE_VALUE_READS = {"string": "GET", "hash": "HGETALL", "set": "SMEMBERS"}
# It locks the version key after its other writes, so a conflict there makes the server undo them.
_SCRIPT = """
local commands, replies = cjson.decode(ARGV[1]), {}
local function execute(index) replies[index] = redis.call(unpack(commands[index])) end
for index = 2, #commands - 1 do execute(index) end
execute(1)
execute(#commands)
return replies
"""


def make_tagged_request(hash_tag: str, command: Command) -> Command:
    """Expands `command`, and puts `hash_tag` before each argument that starts with a colon."""
    arguments = map(str, expand_command(command))
    return [hash_tag + text if text.startswith(":") else text for text in arguments]


class VersionedWorkload(Workload):
    """A write also copies its version to a receipt key.

    The session takes a new receipt key after an unknown outcome, so the old one finally shows
    whether and when that write was executed.
    """

    def __init__(self, session: Session, object_name: str, keys: Sequence[str]) -> None:
        super().__init__(session, object_name, keys)
        self._key = keys[0]
        self._version_key = f"{self._key}:version"
        self._receipt_name = next(self._unique_names)

    def read_final_state(self, operations: Sequence[Operation]) -> None:
        read_content = partial(self._send_reads, self._list_final_reads())
        retry_until_acknowledged(read_content, f"a read of {self.object_name}")
        for operation in operations:
            if operation.kind == "write" and operation.outcome not in (ACKNOWLEDGED, REFUSED):
                name = operation.argument[0]
                retry_until_acknowledged(partial(self._read_receipt, name), f"a read of {name}")

    def _list_final_reads(self) -> list[Command]:
        raise NotImplementedError

    def _make_request(self, command: Command) -> Command:
        """Converts a command from its recorded form."""
        raise NotImplementedError

    def _summarize_replies(self, commands: Sequence[Command], response: Response) -> Response:
        return response

    def _make_write_transaction(self, commands: Sequence[Command]) -> list[Command]:
        return [
            ["INCR", self._version_key],
            *map(self._make_request, commands),
            ["COPY", self._version_key, f"{self._key}:{self._receipt_name}", "REPLACE"],
        ]

    def _record_write(
        self, response: Response, commands: Sequence[Command], *details: Any
    ) -> Operation:
        response = self._summarize_replies(commands, response)
        argument = [self._receipt_name, commands, *details]
        if response.outcome not in (ACKNOWLEDGED, REFUSED):
            self._receipt_name = next(self._unique_names)
        return self._record_operation(response.make_operation("write", self._key, argument))

    def _send_reads(self, commands: Sequence[Command]) -> Operation:
        transaction = [["GET", self._version_key], *map(self._make_request, commands)]
        response = self._client.send_transaction(self._key, True, transaction)
        response = self._summarize_replies(commands, response)
        return self._record_operation(response.make_operation("read", self._key, commands))

    def _read_receipt(self, name: str) -> Operation:
        response = self._client.send_command(self._key, True, ["GET", f"{self._key}:{name}"])
        return self._record_operation(response.make_operation("receipt", self._key, name))


class LeaderboardWorkload(VersionedWorkload):
    """A sorted set. Commands are recorded without its key."""

    def initialize_object(self) -> None:
        pairs = ((self._choose_score(), f"m{n}") for n in range(LEADERBOARD_MEMBER_COUNT))
        command = ["ZADD", *(str(field) for pair in pairs for field in pair)]
        retry_until_acknowledged(partial(self._send_writes, [command]), f"ZADD {self._key}")

    def send_write(self) -> Operation:
        commands: list[Command] = [
            ["ZINCRBY", self._generator.randint(-20, 50), self._choose_member()],
            ["ZADD", self._choose_score(), self._choose_member()],
            ["ZREM", self._choose_member()],
            ["ZPOPMAX"],
        ]
        return self._send_writes(self._generator.choices(commands, weights=(6, 3, 1, 1), k=2))

    def send_read(self) -> Operation:
        offset = self._generator.choice((0, self._generator.randrange(LEADERBOARD_MEMBER_COUNT)))
        return self._send_reads(
            [
                ["ZCARD"],
                ["ZSCORE", self._choose_member()],
                ["ZREVRANK", self._choose_member()],
                ["ZCOUNT", *sorted((self._choose_score(), self._choose_score()))],
                ["ZREVRANGE", offset, offset + 4, "WITHSCORES"],
            ]
        )

    def _list_final_reads(self) -> list[Command]:
        commands: list[Command] = [["ZREVRANGE", 0, LEADERBOARD_MEMBER_COUNT, "WITHSCORES"]]
        commands += [["ZREVRANK", f"m{n}"] for n in range(LEADERBOARD_MEMBER_COUNT)]
        return commands

    def _choose_member(self) -> str:
        return f"m{int(LEADERBOARD_MEMBER_COUNT * self._generator.random() ** 2)}"

    def _choose_score(self) -> int:
        return self._generator.randrange(1000)

    def _make_request(self, command: Command) -> Command:
        return [command[0], self._key, *command[1:]]

    def _send_writes(self, commands: Sequence[Command]) -> Operation:
        transaction = self._make_write_transaction(commands)
        response = self._client.send_transaction(self._key, False, transaction)
        return self._record_write(response, commands)


class TransactionWorkload(VersionedWorkload):
    """Strings, hashes and sets in one slot, changed together by MULTI, WATCH with MULTI, or EVAL.

    Collections grow past the size of an inline value until they are deleted or overwritten. Keys
    are recorded without the hash tag, so they start with a colon.
    """

    def send_write(self) -> Operation:
        commands = [self._choose_write() for _ in range(self._generator.randint(1, 4))]
        transaction = self._make_write_transaction(commands)
        watched_version = None
        # A watch that a move abandons aborts its object's plain blocks for a minute.
        is_watched = not self.object_name.endswith("-0")
        methods = ("MULTI", "EVAL", "WATCH") if is_watched else ("MULTI", "EVAL")
        match self._generator.choice(methods):
            case "MULTI":
                response = self._client.send_transaction(self._key, False, transaction)
            case "EVAL":
                encoded_commands = json.dumps([list(map(str, item)) for item in transaction])
                script_call: Command = ["EVAL", _SCRIPT, 1, transaction[1][1], encoded_commands]
                response = self._client.send_command(self._key, False, script_call)
            case _:
                response, watched_version = self._send_watched_transaction(transaction)
        return self._record_write(response, commands, watched_version)

    def send_read(self) -> Operation:
        offset = self._generator.randrange(5000)
        commands: list[Command] = [
            *([name, self._choose_keys(kind)[0]] for kind, name in _WHOLE_VALUE_READS.items()),
            ["STRLEN", self._choose_keys("string")[0]],
            ["GETRANGE", self._choose_keys("string")[0], offset, offset + 30],
            ["HGET", self._choose_keys("hash")[0], self._choose_field()],
            ["HLEN", self._choose_keys("hash")[0]],
            ["SCARD", self._choose_keys("set")[0]],
        ]
        return self._send_reads(self._generator.sample(commands, 3))

    def _list_final_reads(self) -> list[Command]:
        return [
            [name, f":{kind}{index}"]
            for kind, name in _WHOLE_VALUE_READS.items()
            for index in range(_KEYS_PER_TYPE)
        ]

    def _send_watched_transaction(
        self, transaction: Sequence[Command]
    ) -> tuple[Response, int | None]:
        """Also returns the version that was read after WATCH."""
        route = self._client.choose_route(self._key, False)
        commands = [["WATCH", self._version_key], ["GET", self._version_key]]
        for read in self._client.send_pipeline(route, commands):
            if read.outcome != ACKNOWLEDGED:
                self._client.close_connection(route.address)
                return read._replace(outcome=FAILED if read.outcome == FAILED else REFUSED), None
        response = self._client.send_pipeline(route, [["MULTI"], *transaction, ["EXEC"]])[-1]
        if response.result is None:
            response = response._replace(outcome=REFUSED, result="the watched key has changed")
        return response, int(read.result or 0)

    def _choose_keys(self, kind: str) -> tuple[str, str]:
        """Returns two different keys. Those with high indexes stay unchanged for many writes."""
        index = int(_KEYS_PER_TYPE * self._generator.random() ** 4)
        return f":{kind}{index}", f":{kind}{(index + 1) % _KEYS_PER_TYPE}"

    def _choose_field(self) -> str:
        return f"f{int(_FIELD_COUNT * self._generator.random() ** 2)}"

    def _choose_text(self, max_repeat_count: int) -> list[Any]:
        repeat_count = int(max_repeat_count ** self._generator.random())
        return [f"{next(self._unique_names)};", repeat_count]

    def _choose_write(self) -> Any:
        kind = self._generator.choice(("string", "string", "hash", "hash", "set"))
        key, other_key = self._choose_keys(kind)
        field = self._choose_field()
        choices: list[tuple[int, list[Any]]]
        if kind == "string":
            choices = [
                (24, ["APPEND", key, self._choose_text(300)]),
                (24, ["SETRANGE", key, self._generator.randrange(9000), self._choose_text(30)]),
                (2, ["SET", key, self._choose_text(8000)]),
            ]
        elif kind == "hash":
            choices = [
                (35, ["HSET", key, field, self._choose_text(150)]),
                (10, ["HINCRBY", key, "count", self._generator.randint(-5, 9)]),
                (10, ["HDEL", key, field]),
            ]
        else:
            choices = [
                (30, ["SADD", key, *(self._choose_field() for _ in range(12))]),
                (10, ["SREM", key, field]),
                (10, ["SMOVE", key, other_key, field]),
            ]
        choices += [(1, ["DEL", key]), (1, ["COPY", key, other_key, "REPLACE"])]
        weights, commands = zip(*choices, strict=True)
        return self._generator.choices(commands, weights)[0]

    def _make_request(self, command: Command) -> Command:
        return make_tagged_request(self._key, command)

    def _summarize_replies(self, commands: Sequence[Command], response: Response) -> Response:
        if response.outcome != ACKNOWLEDGED:
            return response
        version, *replies = response.result
        return response._replace(result=[version, *map(summarize_reply, commands, replies)])
