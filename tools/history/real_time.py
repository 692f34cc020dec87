"""Checks that a known order of operations agrees with real time."""

from collections.abc import Iterator, Sequence

from history.operation import Operation, Violation


def check_real_time_order(versions: Sequence[tuple[int, Operation]]) -> Iterator[Violation]:
    """`versions` pairs each operation with the version that it wrote or read.

    No operation may start after the end of one that follows it in version order. The reads of a
    version follow its write.
    """
    first_to_end: Operation | None = None
    first_successor_to_end: Operation | None = None
    previous_position = None
    positions = (((version, item.kind != "write"), item) for version, item in versions)
    for position, operation in sorted(positions, key=lambda pair: pair[0], reverse=True):
        if position != previous_position:
            previous_position, first_successor_to_end = position, first_to_end
        if first_successor_to_end and first_successor_to_end.latest_effect_ns < operation.start_ns:
            yield describe_inversion(first_successor_to_end, operation)
        if not first_to_end or operation.latest_effect_ns < first_to_end.latest_effect_ns:
            first_to_end = operation


def describe_inversion(earlier: Operation, later: Operation) -> Violation:
    if later.kind == "write":
        rule = "linearizability"
    else:
        rule = "stale-read" if earlier.kind == "write" else "backward-read"
    return Violation(rule, f"{later} started after the end of {earlier}, but saw an older state")
