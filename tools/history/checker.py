"""Checks a recorded history, one object at a time."""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import chain, islice
from pathlib import Path

from history.leaderboard_check import check_leaderboard
from history.operation import ACKNOWLEDGED, FAILED, MOVES_OBJECT, Violation, load_operations
from history.ownership_check import check_ownership
from history.register_check import check_register
from history.sequence_check import check_sequence

_CHECKS = {"register": check_register, "leaderboard": check_leaderboard, "sequence": check_sequence}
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


def check_history(directory: Path, job_count: int = 2) -> Report:
    report = Report()
    with ProcessPoolExecutor(job_count) as executor:
        for object_report in executor.map(_check_object, sorted(directory.iterdir())):
            report.operation_counts += object_report.operation_counts
            report.violations += object_report.violations
    if not report.operation_counts[f"write {ACKNOWLEDGED}"]:
        description = f"{directory} has no acknowledged write"
        report.violations.append(Violation("incomplete-history", description))
    return report


def _check_object(object_directory: Path) -> Report:
    operations = load_operations(object_directory)
    counts = Counter(
        f"{'replica ' if item.is_replica else ''}{item.kind} {item.outcome}" for item in operations
    )
    if object_directory.name == MOVES_OBJECT:
        return Report(counts)
    violations = chain(
        _CHECKS[object_directory.name.partition("-")[0]](operations),
        check_ownership(operations, load_operations(object_directory.parent / MOVES_OBJECT)),
        (Violation("unexpected-error", str(item)) for item in operations if item.outcome == FAILED),
    )
    report = Report(counts, list(islice(violations, _MAX_VIOLATIONS_PER_OBJECT)))
    if not (object_directory / "final.jsonl").exists():
        description = f"the final state of {object_directory.name} was not read"
        report.violations.append(Violation("incomplete-history", description))
    return report
