"""Replays a leaderboard's writes in version order, and compares every reply with a model."""

from bisect import bisect_left, insort
from collections.abc import Iterator, Sequence
from typing import Any

from history.operation import ACKNOWLEDGED, REFUSED, Operation, Violation
from history.real_time import check_real_time_order


class SortedSetModel:
    """A sorted set with integer scores, which returns RESP2 replies."""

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


def check_leaderboard(operations: Sequence[Operation]) -> Iterator[Violation]:
    versions: list[tuple[int, Operation]] = []
    receipts: dict[str, int] = {}
    acknowledged_receipts: dict[str, int] = {}
    unknown_writes = []
    for operation in operations:
        if operation.outcome != ACKNOWLEDGED:
            if operation.kind == "write" and operation.outcome != REFUSED:
                unknown_writes.append(operation)
        elif operation.kind == "receipt":
            receipts[operation.argument] = int(operation.result or 0)
        else:
            versions.append((int(operation.result[0] or 0), operation))
            if operation.kind == "write":
                acknowledged_receipts[operation.argument[0]] = operation.result[0]
    for write in unknown_writes:
        name = write.argument[0]
        acknowledged_version = acknowledged_receipts.get(name, 0)
        if name not in receipts:
            yield Violation("incomplete-history", f"the receipt of {write} was not read")
        elif receipts[name] > acknowledged_version:
            versions.append((receipts[name], write))
        elif receipts[name] < acknowledged_version:
            description = f"receipt {name} is {receipts[name]}, expected {acknowledged_version}"
            yield Violation("lost-write", description)
    yield from check_real_time_order(versions)
    if violation := _replay_versions(versions):
        yield violation


def _replay_versions(versions: Sequence[tuple[int, Operation]]) -> Violation | None:
    """Stops at the first violation, because the model's state is meaningless after it."""
    model = SortedSetModel()
    model_version = 0
    for version, operation in sorted(versions, key=lambda pair: (pair[0], pair[1].kind == "read")):
        is_write = operation.kind == "write"
        model_version += is_write
        if version < model_version:
            return Violation("lost-write", f"{operation} reused version {version}")
        if version > model_version:
            description = f"{operation} follows a write that was refused or executed twice"
            return Violation("refused-write", description)
        commands = operation.argument[1] if is_write else operation.argument
        for index, command in enumerate(commands, start=1):
            expected = model.execute_command(command)
            if operation.outcome == ACKNOWLEDGED and operation.result[index] != expected:
                return Violation(
                    "leaderboard-content",
                    f"{command} at version {version} returned {operation.result[index]}, "
                    f"expected {expected}: {operation}",
                )
    return None
