"""Models of the objects that have a version. They return RESP2 replies."""

import hashlib
from bisect import bisect_left, insort
from collections.abc import Sequence
from copy import copy
from typing import Any

_MAX_RECORDED_REPLY_LENGTH = 40


class SortedSetModel:
    """A sorted set with integer scores."""

    rule = "leaderboard-content"

    def __init__(self) -> None:
        self._scores: dict[str, int] = {}
        self._entries: list[tuple[int, str]] = []

    def execute_command(self, command: Sequence[Any]) -> Any:
        scores, entries = self._scores, self._entries
        member_count = len(entries)
        match command:
            case ["ZADD", *fields]:
                for score, member in zip(fields[::2], fields[1::2], strict=True):
                    self._set_score(member, int(score))
                return len(entries) - member_count
            case ["ZINCRBY", increment, member]:
                self._set_score(member, scores.get(member, 0) + increment)
                return str(scores[member])
            case ["ZREM", member]:
                self._remove_member(member)
                return member_count - len(entries)
            case ["ZPOPMAX"]:
                reply = self._get_descending_range(0, 0)
                if reply:
                    self._remove_member(reply[0])
                return reply
            case ["ZCARD"]:
                return member_count
            case ["ZSCORE" | "ZREVRANK", member] if member not in scores:
                return None
            case ["ZSCORE", member]:
                return str(scores[member])
            case ["ZREVRANK", member]:
                return member_count - 1 - bisect_left(entries, (scores[member], member))
            case ["ZCOUNT", low, high]:
                return bisect_left(entries, (high + 1, "")) - bisect_left(entries, (low, ""))
            case ["ZREVRANGE", first, last, "WITHSCORES"]:
                return self._get_descending_range(first, last)
        raise ValueError(f"the model does not support {command}")

    def _get_descending_range(self, first: int, last: int) -> list[str]:
        ranks = range(first, min(last + 1, len(self._entries)))
        entries = (self._entries[-1 - rank] for rank in ranks)
        return [field for score, member in entries for field in (member, str(score))]

    def _set_score(self, member: str, score: int) -> None:
        self._remove_member(member)
        self._scores[member] = score
        insort(self._entries, (score, member))

    def _remove_member(self, member: str) -> None:
        if member in self._scores:
            del self._entries[bisect_left(self._entries, (self._scores.pop(member), member))]


def summarize_reply(command: Sequence[Any], reply: Any) -> Any:
    """Sorts an unordered reply, and replaces a long one with its length and digest."""
    if isinstance(reply, list):
        if command[0] == "HGETALL":
            reply = map("=".join, zip(reply[::2], reply[1::2], strict=True))
        reply = " ".join(sorted(reply))
    if isinstance(reply, str) and len(reply) > _MAX_RECORDED_REPLY_LENGTH:
        return f"{len(reply)} bytes {hashlib.sha1(reply.encode()).hexdigest()[:16]}"
    return reply


def expand_command(command: Sequence[Any]) -> list[Any]:
    """Replaces each argument [TEXT, COUNT] with COUNT repetitions of TEXT."""
    return [item[0] * item[1] if isinstance(item, list) else item for item in command]


class KeySpaceModel:
    """Strings, hashes and sets. Commands are unexpanded, and replies are summarized."""

    rule = "transaction-content"

    def __init__(self) -> None:
        # An empty value is an absent key. A set is a hash with empty values.
        self._values: dict[str, Any] = {}

    def execute_command(self, command: Sequence[Any]) -> Any:
        name, key, *arguments = expand_command(command)
        if name in ("DEL", "COPY"):
            return self._execute_key_command(key, [name, *arguments])
        if name in ("SET", "GET", "STRLEN", "APPEND", "SETRANGE", "GETRANGE"):
            return summarize_reply(command, self._execute_string_command(key, [name, *arguments]))
        return summarize_reply(command, self._execute_collection_command(key, [name, *arguments]))

    def _execute_key_command(self, key: str, command: Sequence[Any]) -> int:
        if not self._values.get(key):
            return 0
        match command:
            case ["DEL"]:
                del self._values[key]
            case ["COPY", destination, "REPLACE"]:
                self._values[destination] = copy(self._values[key])
        return 1

    def _execute_string_command(self, key: str, command: Sequence[Any]) -> Any:
        value = self._values.get(key, "")
        match command:
            case ["GET"]:
                return value or None
            case ["GETRANGE", first, last]:
                return value[first : last + 1]
            case ["SET", text]:
                self._values[key] = text
                return "OK"
            case ["APPEND", text]:
                value += text
            case ["SETRANGE", offset, text]:
                value = value[:offset].ljust(offset, "\0") + text + value[offset + len(text) :]
        self._values[key] = value
        return len(value)

    def _execute_collection_command(self, key: str, command: Sequence[Any]) -> Any:
        fields = self._values.setdefault(key, {})
        field_count = len(fields)
        match command:
            case ["HSET", *pairs]:
                fields.update(zip(pairs[::2], pairs[1::2], strict=True))
                return len(fields) - field_count
            case ["SADD", *members]:
                fields.update(dict.fromkeys(members, ""))
                return len(fields) - field_count
            case ["HDEL" | "SREM", field]:
                return int(fields.pop(field, None) is not None)
            case ["HINCRBY", field, increment]:
                fields[field] = str(int(fields.get(field, 0)) + increment)
                return int(fields[field])
            case ["SMOVE", destination, member]:
                if member in fields:
                    self._values.setdefault(destination, {})[member] = fields.pop(member)
                return field_count - len(fields)
            case ["HGET", field]:
                return fields.get(field)
            case ["HLEN" | "SCARD"]:
                return field_count
            case ["HGETALL"]:
                return [text for pair in fields.items() for text in pair]
            case ["SMEMBERS"]:
                return list(fields)
        raise ValueError(f"the model does not support {command}")
