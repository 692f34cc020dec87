"""Checks a recorded history, one object at a time."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, islice
from pathlib import Path

from history.clock_faults import ClockFault
from history.expiry import DEFAULT_CLOCK_TOLERANCE_MS, check_expiry
from history.operation import (
    ACKNOWLEDGED,
    BACKUP_ADDRESS,
    FAILED,
    MOVES_OBJECT,
    REFUSED,
    Operation,
    Violation,
    load_operations,
)
from history.ownership_check import check_ownership
from history.planned_check import check_no_disruption, require_known_outcome
from history.register_check import check_register
from history.scan import check_scans
from history.sequence_check import check_sequence
from history.ttl import check_ttls
from history.version_check import check_leaderboard, check_structures, check_transactions

FULL_DISK_ERROR = "ERR the disk is nearly full"
_MAX_VIOLATIONS_PER_OBJECT = 5
_MAX_DESCRIPTION_LENGTH = 1500


@dataclass
class Report:
    # By kind and outcome, such as "write unknown" or "replica read acknowledged".
    operation_counts: Counter[str] = field(default_factory=Counter)
    violations: list[Violation] = field(default_factory=list)

    def format_summary(self) -> str:
        lines = [f"{count:>10} {name}" for name, count in sorted(self.operation_counts.items())]
        lines += [f"{rule}: {text[:_MAX_DESCRIPTION_LENGTH]}" for rule, text in self.violations]
        return "\n".join([*lines, f"{len(self.violations):>10} violations"])


def check_history(
    directory: Path,
    job_count: int = 2,
    clock_tolerance_ms: int = DEFAULT_CLOCK_TOLERANCE_MS,
    has_faults: bool = True,
    clock_faults: Sequence[ClockFault] = (),
    has_full_disks: bool = False,
) -> Report:
    """With `has_full_disks`, the error of a full disk is a refusal, which must have no effect."""
    report = Report()
    check_object = partial(
        _check_object,
        clock_tolerance_ms=clock_tolerance_ms,
        has_faults=has_faults,
        clock_faults=clock_faults,
        has_full_disks=has_full_disks,
    )
    with ProcessPoolExecutor(job_count) as executor:
        for object_report in executor.map(check_object, sorted(directory.iterdir())):
            report.operation_counts += object_report.operation_counts
            report.violations += object_report.violations
    if not report.operation_counts[f"write {ACKNOWLEDGED}"]:
        description = f"{directory} has no acknowledged write"
        report.violations.append(Violation("incomplete-history", description))
    return report


def _get_count_name(operation: Operation) -> str:
    source = "replica " if operation.is_replica else ""
    if operation.address == BACKUP_ADDRESS:
        source = "backup "
    cause = (
        " for overload"
        if operation.outcome == REFUSED and "overloaded" in str(operation.result)
        else ""
    )
    return f"{source}{operation.kind} {operation.outcome}{cause}"


def _accept_full_disk_error(operation: Operation) -> Operation:
    is_refused = operation.outcome == FAILED and str(operation.result).startswith(FULL_DISK_ERROR)
    return operation._replace(outcome=REFUSED) if is_refused else operation


def _check_object(
    object_directory: Path,
    clock_tolerance_ms: int,
    has_faults: bool,
    clock_faults: Sequence[ClockFault],
    has_full_disks: bool,
) -> Report:
    operations = load_operations(object_directory)
    if has_full_disks:
        operations = list(map(_accept_full_disk_error, operations))
    counts = Counter(map(_get_count_name, operations))
    errors = [
        Violation("unexpected-error", str(item)) for item in operations if item.outcome == FAILED
    ]
    if object_directory.name == MOVES_OBJECT:
        return Report(counts, errors)
    if not has_faults:
        errors += check_no_disruption(operations)
        operations = list(map(require_known_outcome, operations))
    checks: dict[str, Callable[[Sequence[Operation]], Iterator[Violation]]] = {
        "register": check_register,
        "leaderboard": check_leaderboard,
        "sequence": check_sequence,
        "transaction": check_transactions,
        "structure": check_structures,
        "expiry": partial(check_expiry, clock_tolerance_ms=clock_tolerance_ms, faults=clock_faults),
        "ttl": partial(check_ttls, clock_tolerance_ms=clock_tolerance_ms, faults=clock_faults),
        "scan": check_scans,
    }
    violations = chain(
        checks[object_directory.name.partition("-")[0]](operations),
        check_ownership(operations, load_operations(object_directory.parent / MOVES_OBJECT)),
        errors,
    )
    report = Report(counts, list(islice(violations, _MAX_VIOLATIONS_PER_OBJECT)))
    if not (object_directory / "final.jsonl").exists():
        description = f"the final state of {object_directory.name} was not read"
        report.violations.append(Violation("incomplete-history", description))
    return report
