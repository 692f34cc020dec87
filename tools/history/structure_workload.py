"""Lists, streams, bitmaps, HyperLogLogs and hashes with field deadlines, in one versioned slot."""

from collections.abc import Sequence
from functools import partial
from typing import Any

from history.client import Command, Response
from history.operation import ACKNOWLEDGED, Operation
from history.structure_models import summarize_ordered_reply
from history.versioned_workloads import VersionedWorkload, make_tagged_request
from history.workloads import Session, retry_until_acknowledged

_KINDS = ("list", "stream", "bitmap", "sketch", "deadlines")
_KEYS_PER_KIND = 6
_GROUP = "group"
_FIELD_COUNT = 300
_MAX_BIT_OFFSET = 120_000  # Beyond 4 KiB, a string is stored in pages.
_FUTURE_MS = 7_000_000_000_000

WeightedCommands = list[tuple[int, list[Any]]]


class StructureWorkload(VersionedWorkload):
    """Values grow past their inline size. Keys are recorded without the hash tag."""

    def __init__(self, session: Session, object_name: str, keys: Sequence[str]) -> None:
        super().__init__(session, object_name, keys)
        # By stream: an id that this session has recently added, and those that it has received.
        self._added_ids: dict[str, str] = {}
        self._pending_ids: dict[str, list[str]] = {}

    def initialize_object(self) -> None:
        commands = [
            ["XGROUP", "CREATE", f":stream{index}", _GROUP, "0", "MKSTREAM"]
            for index in range(_KEYS_PER_KIND)
        ]
        retry_until_acknowledged(partial(self._send_writes, commands), f"XGROUP in {self._key}")

    def send_write(self) -> Operation:
        return self._send_writes(
            [self._choose_write() for _ in range(self._generator.randint(1, 4))]
        )

    def send_read(self) -> Operation:
        index, offset = self._choose_index(), self._generator.randrange(300)
        commands: list[Command] = [
            *self._list_content_reads(index),
            ["LINDEX", f":list{index}", offset],
            ["LRANGE", f":list{index}", offset, offset + 5],
            ["XREVRANGE", f":stream{index}", "+", "-", "COUNT", 3],
            ["GETBIT", f":bitmap{index}", self._choose_bit_offset(index)],
            ["BITPOS", f":bitmap{index}", 1],
        ]
        return self._send_reads(self._generator.sample(commands, 3))

    def _list_final_reads(self) -> list[Command]:
        return [read for index in range(_KEYS_PER_KIND) for read in self._list_content_reads(index)]

    @staticmethod
    def _list_content_reads(index: int) -> list[Command]:
        fields = (f"f{number}" for number in range(_FIELD_COUNT))
        return [
            ["LLEN", f":list{index}"],
            ["LRANGE", f":list{index}", 0, -1],
            ["XLEN", f":stream{index}"],
            ["XRANGE", f":stream{index}", "-", "+"],
            ["XPENDING", f":stream{index}", _GROUP],
            ["BITCOUNT", f":bitmap{index}"],
            ["GET", f":bitmap{index}"],
            ["PFCOUNT", f":sketch{index}"],
            ["HLEN", f":deadlines{index}"],
            ["HPEXPIRETIME", f":deadlines{index}", "FIELDS", _FIELD_COUNT, *fields],
        ]

    def _choose_index(self) -> int:
        """Keys with high indexes stay unchanged for many writes."""
        return int(_KEYS_PER_KIND * self._generator.random() ** 3)

    def _choose_bit_offset(self, index: int) -> int:
        return self._generator.randrange(_MAX_BIT_OFFSET if index % 2 == 0 else 4000)

    def _choose_write(self) -> Command:
        kind, index = self._generator.choice(_KINDS), self._choose_index()
        key, other_key = f":{kind}{index}", f":{kind}{(index + 1) % _KEYS_PER_KIND}"
        list_writes = {
            "list": self._list_list_writes,
            "stream": self._list_stream_writes,
            "bitmap": self._list_bitmap_writes,
            "sketch": self._list_sketch_writes,
            "deadlines": self._list_deadline_writes,
        }[kind]
        choices = list_writes(key, other_key)
        if kind != "stream":
            choices += [(1, ["DEL", key]), (1, ["COPY", key, other_key, "REPLACE"])]
        weights, commands = zip(*choices, strict=True)
        command: Command = self._generator.choices(commands, weights)[0]
        return command

    def _make_element(self) -> list[Any]:
        return [f"{next(self._unique_names)};", int(20 ** self._generator.random())]

    def _list_list_writes(self, key: str, other_key: str) -> WeightedCommands:
        marker = f"marker{self._generator.randrange(4)}"
        return [
            (40, ["RPUSH", key, *(self._make_element() for _ in range(6))]),
            (15, ["LPUSH", key, marker, self._make_element()]),
            (10, ["LPOP", key, self._generator.choice((1, 2, 20))]),
            (10, ["LMOVE", key, other_key, "RIGHT", "LEFT"]),
            (10, ["LINSERT", key, "BEFORE", marker, self._make_element()]),
            (4, ["LREM", key, 0, marker]),
            (4, ["LTRIM", key, 20, 500]),
        ]

    def _list_stream_writes(self, key: str, _: str) -> WeightedCommands:
        read_options = ["GROUP", _GROUP, self._session.name, "COUNT", 4]
        return [
            (40, ["XADD", key, "1-*", "job", self._make_element()]),
            (15, ["XREADGROUP", *read_options, "STREAMS", key, ">"]),
            (10, ["XACK", key, _GROUP, "1-0", *self._pending_ids.get(key, [])[-12:]]),
            (3, ["XDEL", key, self._added_ids.get(key, "1-0")]),
            (2, ["XTRIM", key, "MAXLEN", self._generator.choice((30, 200))]),
        ]

    def _list_bitmap_writes(self, key: str, other_key: str) -> WeightedCommands:
        offset = self._choose_bit_offset(int(key[-1]))
        return [
            (40, ["SETBIT", key, offset, self._generator.choice((0, 1, 1))]),
            (30, ["BITFIELD", key, "INCRBY", "u16", offset, self._generator.randint(-9, 60_000)]),
            (2, ["BITOP", "XOR", other_key, key, f":bitmap{self._choose_index()}"]),
        ]

    def _list_sketch_writes(self, key: str, other_key: str) -> WeightedCommands:
        element_count = self._generator.choice((1, 1, 4, 100))
        elements = (f"visitor{self._generator.randrange(10**5)}" for _ in range(element_count))
        return [(150, ["PFADD", key, *elements]), (3, ["PFMERGE", other_key, key])]

    def _list_deadline_writes(self, key: str, _: str) -> WeightedCommands:
        fields = [f"f{number}" for number in self._generator.sample(range(_FIELD_COUNT), 6)]
        pairs = (item for field in fields for item in (field, self._make_element()))
        deadline = _FUTURE_MS + self._generator.randrange(10**9)
        return [
            (40, ["HSET", key, *pairs]),
            (40, ["HPEXPIREAT", key, deadline, "FIELDS", 6, *fields]),
            (10, ["HPERSIST", key, "FIELDS", 6, *fields]),
            (5, ["HPEXPIREAT", key, 1, "FIELDS", 6, *fields]),
        ]

    def _send_writes(self, commands: Sequence[Command]) -> Operation:
        transaction = self._make_write_transaction(commands)
        response = self._client.send_transaction(self._key, False, transaction)
        return self._record_write(response, commands)

    def _make_request(self, command: Command) -> Command:
        return make_tagged_request(self._key, command)

    def _summarize_replies(self, commands: Sequence[Command], response: Response) -> Response:
        if response.outcome != ACKNOWLEDGED:
            return response
        version, *replies = response.result
        return response._replace(result=[version, *map(self._summarize_reply, commands, replies)])

    def _summarize_reply(self, command: Command, reply: Any) -> Any:
        if command[0] == "XADD":
            self._added_ids[str(command[1])] = reply
        elif command[0] == "XREADGROUP" and isinstance(reply, list):
            [[_, reply]] = reply  # The model does not know the key's hash tag.
            self._pending_ids.setdefault(str(command[-2]), []).extend(entry[0] for entry in reply)
        return summarize_ordered_reply(command, reply)
