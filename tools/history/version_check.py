"""Replays an object's writes in version order, and compares every reply with a model."""

from collections.abc import Iterator, Sequence

from history.models import KeySpaceModel, SortedSetModel
from history.operation import ACKNOWLEDGED, REFUSED, Operation, Violation
from history.real_time import check_real_time_order
from history.structure_models import StructureModel

Model = SortedSetModel | KeySpaceModel | StructureModel


def check_leaderboard(operations: Sequence[Operation]) -> Iterator[Violation]:
    return _check_versions(operations, SortedSetModel())


def check_structures(operations: Sequence[Operation]) -> Iterator[Violation]:
    return _check_versions(operations, StructureModel())


def check_transactions(operations: Sequence[Operation]) -> Iterator[Violation]:
    """A write's third argument is the version that it read after WATCH, or None."""
    for operation in operations:
        if operation.kind == "write" and operation.outcome == ACKNOWLEDGED:
            watched_version = operation.argument[2]
            if watched_version not in (None, operation.result[0] - 1):
                yield Violation("watch", f"{operation} follows a change of its watched key")
    yield from _check_versions(operations, KeySpaceModel())


def _check_versions(operations: Sequence[Operation], model: Model) -> Iterator[Violation]:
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
    if violation := _replay_versions(versions, model):
        yield violation


def _replay_versions(versions: Sequence[tuple[int, Operation]], model: Model) -> Violation | None:
    """Stops at the first violation, because the model's state is meaningless after it."""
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
                    model.rule,
                    f"{command} at version {version} returned {operation.result[index]}, "
                    f"expected {expected}: {operation}",
                )
    return None
