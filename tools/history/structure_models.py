"""Models of lists, streams, bitmaps, HyperLogLogs and field deadlines, with RESP2 replies."""

import hashlib
import json
import math
from collections.abc import Callable, Sequence
from copy import deepcopy
from typing import Any

from history.models import expand_command

_MAX_RECORDED_REPLY_LENGTH = 60
_INDEX_BITS = 14
_REGISTER_COUNT = 1 << _INDEX_BITS
_MAX_RANK = 64 - _INDEX_BITS + 1
_WORD_MASK = 2**64 - 1


def summarize_ordered_reply(command: Sequence[Any], reply: Any) -> Any:
    """Replaces a long reply with its length and digest."""
    text = json.dumps(reply)
    if len(text) <= _MAX_RECORDED_REPLY_LENGTH:
        return reply
    return f"{command[0]}: {len(text)} bytes {hashlib.sha1(text.encode()).hexdigest()[:16]}"


def _select_range(elements: list[str], first: int, last: int) -> list[str]:
    return elements[first : last + 1 or None]


class ListModel:
    def __init__(self) -> None:
        self._elements: list[str] = []

    def __bool__(self) -> bool:
        return bool(self._elements)

    def execute_command(self, command: Sequence[Any]) -> Any:
        elements = self._elements
        match command:
            case ["RPUSH", *added]:
                elements += added
            case ["LPUSH", *added]:
                elements[:0] = reversed(added)
            case ["LPOP", count]:
                self._elements = elements[count:]
                return elements[:count] or None
            case ["RPOP"]:
                return elements.pop() if elements else None
            case ["LINSERT", "BEFORE", pivot, element]:
                if pivot not in elements:
                    return -1 if elements else 0
                elements.insert(elements.index(pivot), element)
            case ["LREM", 0, element]:
                self._elements = [other for other in elements if other != element]
                return len(elements) - len(self._elements)
            case ["LTRIM", first, last]:
                self._elements = _select_range(elements, first, last)
                return "OK"
            case ["LRANGE", first, last]:
                return _select_range(elements, first, last)
            case ["LINDEX", index]:
                return elements[index] if index < len(elements) else None
            case _ if command != ["LLEN"]:
                raise ValueError(f"the model does not support {command}")
        return len(elements)


class StreamModel:
    """A stream whose ids are 1-SEQUENCE, with one group. Nothing deletes it."""

    def __init__(self) -> None:
        self._entries: dict[int, list[str]] = {}
        self._next_sequence = 0
        self._delivered_sequence = -1
        self._consumers: dict[int, str] = {}  # Of each pending entry.

    def _format_entries(self, sequences: Sequence[int]) -> list[Any]:
        return [[f"1-{sequence}", self._entries[sequence]] for sequence in sequences]

    def execute_command(self, command: Sequence[Any]) -> Any:
        entries, consumers = self._entries, self._consumers
        match command:
            case ["XGROUP", "CREATE", *_]:
                return "OK"
            case ["XADD", "1-*", *fields]:
                entries[self._next_sequence] = fields
                self._next_sequence += 1
                return f"1-{self._next_sequence - 1}"
            case ["XTRIM", "MAXLEN", length]:
                self._entries = dict(list(entries.items())[-length:])
                return len(entries) - len(self._entries)
            case ["XREADGROUP", "GROUP", _, consumer, "COUNT", count, "STREAMS", ">"]:
                sequences = [item for item in entries if item > self._delivered_sequence][:count]
                consumers.update(dict.fromkeys(sequences, consumer))
                self._delivered_sequence = max([self._delivered_sequence, *sequences])
                return self._format_entries(sequences) or None
            case ["XDEL", *ids]:
                return sum(entries.pop(int(text[2:]), None) is not None for text in ids)
            case ["XACK", _, *ids]:
                return sum(consumers.pop(int(text[2:]), None) is not None for text in ids)
            case ["XLEN"]:
                return len(entries)
            case ["XRANGE", "-", "+"]:
                return self._format_entries(list(entries))
            case ["XREVRANGE", "+", "-", "COUNT", count]:
                return self._format_entries(list(entries)[: -count - 1 : -1])
            case ["XPENDING", _]:
                if not consumers:
                    return [0, None, None, None]
                names = list(consumers.values())
                counts = [[name, str(names.count(name))] for name in sorted(set(names))]
                return [len(names), f"1-{min(consumers)}", f"1-{max(consumers)}", counts]
        raise ValueError(f"the model does not support {command}")


class BitmapModel:
    def __init__(self) -> None:
        self.content = bytearray()

    def __bool__(self) -> bool:
        return bool(self.content)

    def _get_bit(self, offset: int) -> int:
        return int(
            offset < 8 * len(self.content) and self.content[offset // 8] << offset % 8 & 128 > 0
        )

    def _set_bit(self, offset: int, bit: int) -> int:
        previous_bit = self._get_bit(offset)
        self.content = self.content.ljust(offset // 8 + 1, b"\0")
        self.content[offset // 8] ^= (bit ^ previous_bit) << 7 - offset % 8
        return previous_bit

    def execute_command(self, command: Sequence[Any]) -> Any:
        match command:
            case ["SETBIT", offset, bit]:
                return self._set_bit(offset, bit)
            case ["BITFIELD", "INCRBY", "u16", offset, increment]:
                bits = "".join(str(self._get_bit(offset + index)) for index in range(16))
                number = (int(bits, 2) + increment) % 2**16
                for index, digit in enumerate(f"{number:016b}"):
                    self._set_bit(offset + index, int(digit))
                return [number]
            case ["GETBIT", offset]:
                return self._get_bit(offset)
            case ["BITCOUNT"]:
                return int.from_bytes(self.content).bit_count()
            case ["BITPOS", 1]:
                bit_length = int.from_bytes(self.content).bit_length()
                return 8 * len(self.content) - bit_length if bit_length else -1
            case ["GET"]:
                return self.content.decode("latin-1") or None
        raise ValueError(f"the model does not support {command}")

    def assign_xor(self, first: bytes, second: bytes) -> int:
        length = max(len(first), len(second))
        number = int.from_bytes(first, "little") ^ int.from_bytes(second, "little")
        self.content = bytearray(number.to_bytes(length, "little"))
        return length


def _hash_element(element: bytes) -> int:
    """MurmurHash64A with the seed of Redis."""
    factor, tail_offset = 0xC6A4A7935BD1E995, len(element) // 8 * 8
    state = 0xADC83B19 ^ len(element) * factor & _WORD_MASK
    for offset in range(0, tail_offset, 8):
        word = int.from_bytes(element[offset : offset + 8], "little") * factor & _WORD_MASK
        state = (state ^ (word ^ word >> 47) * factor) * factor & _WORD_MASK
    if tail := element[tail_offset:]:
        state = (state ^ int.from_bytes(tail, "little")) * factor & _WORD_MASK
    state = (state ^ state >> 47) * factor & _WORD_MASK
    return state ^ state >> 47


class HyperLogLogModel:
    def __init__(self) -> None:
        self.registers = bytearray()  # Empty while the key is absent.

    def __bool__(self) -> bool:
        return bool(self.registers)

    def merge_registers(self, registers: bytes) -> None:
        own, other = (item.ljust(_REGISTER_COUNT, b"\0") for item in (self.registers, registers))
        self.registers = bytearray(max(pair) for pair in zip(own, other, strict=True))

    def _estimate_cardinality(self) -> int:
        """Ertl's estimator, without the term for full registers, which takes 2^50 elements."""
        fraction = self.registers.count(0) / _REGISTER_COUNT
        if not self.registers or fraction == 1:
            return 0
        sigma = fraction + sum(fraction**2**index * 2 ** (index - 1) for index in range(1, 40))
        total = sum(self.registers.count(rank) / 2**rank for rank in range(1, _MAX_RANK))
        return int(_REGISTER_COUNT**2 / (2 * math.log(2)) / (total + _REGISTER_COUNT * sigma) + 0.5)

    def execute_command(self, command: Sequence[Any]) -> Any:
        match command:
            case ["PFADD", *elements]:
                previous_registers = self.registers
                self.registers = self.registers.ljust(_REGISTER_COUNT, b"\0")
                for element in elements:
                    bits, index = divmod(_hash_element(element.encode()), _REGISTER_COUNT)
                    rank = (bits & -bits).bit_length() or _MAX_RANK
                    self.registers[index] = max(self.registers[index], rank)
                return int(self.registers != previous_registers)
            case ["PFCOUNT"]:
                return self._estimate_cardinality()
        raise ValueError(f"the model does not support {command}")


class FieldDeadlineModel:
    """A hash whose deadlines are either 1, which has passed, or far in the future."""

    def __init__(self) -> None:
        self._deadlines: dict[str, int] = {}  # -1 for a field without one.

    def __bool__(self) -> bool:
        return bool(self._deadlines)

    def _set_deadline(self, field: str, deadline: int) -> int:
        if field not in self._deadlines:
            return -2
        previous_deadline = self._deadlines.pop(field)
        if deadline == 1:
            return 2
        self._deadlines[field] = deadline
        return -1 if deadline == previous_deadline == -1 else 1

    def execute_command(self, command: Sequence[Any]) -> Any:
        field_count = len(self._deadlines)
        match command:
            case ["HSET", *pairs]:
                self._deadlines.update(dict.fromkeys(pairs[::2], -1))
                return len(self._deadlines) - field_count
            case ["HPEXPIREAT", deadline, "FIELDS", _, *fields]:
                return [self._set_deadline(field, deadline) for field in fields]
            case ["HPERSIST", "FIELDS", _, *fields]:
                return [self._set_deadline(field, -1) for field in fields]
            case ["HPEXPIRETIME", "FIELDS", _, *fields]:
                return [self._deadlines.get(field, -2) for field in fields]
            case ["HLEN"]:
                return field_count
        raise ValueError(f"the model does not support {command}")


_MODEL_TYPES: dict[str, Callable[[], Any]] = {
    "list": ListModel,
    "stream": StreamModel,
    "bitmap": BitmapModel,
    "sketch": HyperLogLogModel,
    "deadlines": FieldDeadlineModel,
}


class StructureModel:
    """Keys are `:KIND` and one digit. Commands are unexpanded, and replies are summarized."""

    rule = "structure-content"

    def __init__(self) -> None:
        self._models: dict[str, Any] = {}

    def execute_command(self, command: Sequence[Any]) -> Any:
        keys: list[str] = []
        rest: list[Any] = []
        for argument in expand_command(command):
            (keys if str(argument).startswith(":") else rest).append(argument)
        for key in keys:
            if key not in self._models:
                self._models[key] = _MODEL_TYPES[key[1:-1]]()
        return summarize_ordered_reply(command, self._execute_on_keys(keys, rest))

    def _execute_on_keys(self, keys: Sequence[str], command: Sequence[Any]) -> Any:
        first, last = self._models[keys[0]], self._models[keys[-1]]
        match command:
            case ["DEL"]:
                return int(bool(self._models.pop(keys[0])))
            case ["COPY", "REPLACE"]:
                self._models[keys[1]] = deepcopy(first) if first else last
                return int(bool(first))
            case ["LMOVE", "RIGHT", "LEFT"]:
                element = first.execute_command(["RPOP"])
                if element is not None:
                    last.execute_command(["LPUSH", element])
                return element
            case ["BITOP", "XOR"]:
                return first.assign_xor(self._models[keys[1]].content, last.content)
            case ["PFMERGE"]:
                first.merge_registers(last.registers)
                return "OK"
        return first.execute_command(command)
