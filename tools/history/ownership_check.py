"""Checks that one shard at a time answers for a slot.

Each change of the answering shard needs its own migration to that shard, running at that time. Two
simultaneous owners alternate, and so cause more changes than there were migrations.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache

from harness import compute_slot
from history.operation import ACKNOWLEDGED, BACKUP_ADDRESS, REFUSED, Operation, Violation


def check_ownership(
    operations: Sequence[Operation], moves: Sequence[Operation]
) -> Iterator[Violation]:
    answers: dict[int, list[Operation]] = defaultdict(list)
    get_slot = cache(compute_slot)
    for operation in operations:
        if operation.outcome == ACKNOWLEDGED and operation.address != BACKUP_ADDRESS:
            answers[get_slot(operation.key)].append(operation)
    for slot, slot_answers in answers.items():
        migrations = [move for move in moves if _migrates_slot(move, slot)]
        yield from _check_slot(slot_answers, migrations)


def _migrates_slot(move: Operation, slot: int) -> bool:
    if move.kind != "migrate" or move.outcome == REFUSED:
        return False
    first, last = map(int, move.argument[0].split("-"))
    return first <= slot <= last


def _check_slot(answers: list[Operation], migrations: list[Operation]) -> Iterator[Violation]:
    answers.sort(key=lambda answer: answer.end_ns)
    migrations.sort(key=lambda migration: migration.latest_effect_ns)
    owner_answer = answers[0]
    for answer in answers:
        if answer.shard_id == owner_answer.shard_id or answer.start_ns <= owner_answer.end_ns:
            continue
        for migration in migrations:
            if (
                migration.argument[1] == answer.shard_id
                and migration.start_ns <= answer.end_ns
                and migration.latest_effect_ns >= owner_answer.start_ns
            ):
                migrations.remove(migration)
                break
        else:
            yield Violation("two-owners", f"no migration lies between {owner_answer} and {answer}")
        owner_answer = answer
