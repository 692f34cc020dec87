"""Checks that each copy shows a prefix of the write order, across the slots of its shard.

A write's argument is its round number, and a read's argument names its pipeline. Once a pipeline
has seen a write, its later reads must include each acknowledged write that was sent before that
one, even if the writer had no reply yet.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from operator import attrgetter

from history.operation import ACKNOWLEDGED, REFUSED, Operation, Violation
from history.real_time import check_real_time_order


def check_sequence(operations: Sequence[Operation]) -> Iterator[Violation]:
    writes = [operation for operation in operations if operation.kind == "write"]
    write_indexes = {(write.key, str(write.argument)): index for index, write in enumerate(writes)}
    acknowledged_indexes: dict[str, list[int]] = defaultdict(list)
    versions: dict[str, list[tuple[int, Operation]]] = defaultdict(list)
    for index, write in enumerate(writes):
        if write.outcome == ACKNOWLEDGED:
            acknowledged_indexes[write.key].append(index)
        versions[write.key].append((write.argument, write))

    reads = (item for item in operations if item.kind == "read" and item.outcome == ACKNOWLEDGED)
    for _, pipeline in groupby(reads, key=attrgetter("argument")):
        newest_index = -1
        for read in pipeline:
            seen_index = write_indexes.get((read.key, read.result), -1)
            if seen_index < 0 and read.result is not None:
                yield Violation("unwritten-value", f"no client wrote the result of {read}")
                continue
            if seen_index >= 0 and writes[seen_index].outcome == REFUSED:
                yield Violation("refused-write", f"{read} saw {writes[seen_index]}")
            versions[read.key].append((int(read.result or 0), read))
            indexes = acknowledged_indexes[read.key]
            required_count = bisect_right(indexes, newest_index)
            if required_count and seen_index < indexes[required_count - 1]:
                yield Violation(
                    "prefix-order",
                    f"{read} missed {writes[indexes[required_count - 1]]} after its pipeline "
                    f"saw {writes[newest_index]}",
                )
            newest_index = max(newest_index, seen_index)
    for key_versions in versions.values():
        yield from check_real_time_order(key_versions)
