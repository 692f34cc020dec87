"""Linearizability of a register whose writes are unique and return the value that they replace.

Acknowledged writes link values into chains. A chain starts at the initial value, or at an observed
write with an unknown outcome, and is contiguous in every linearization. So the history is
linearizable if and only if each chain agrees with real time and the chains can be ordered. Real
time is an interval order, so any cycle among the chains contains a cycle of two.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import combinations

from history.operation import ACKNOWLEDGED, REFUSED, Operation, Violation
from history.real_time import check_real_time_order, describe_inversion

_INITIAL_WRITE = Operation("write", "", None, None, ACKNOWLEDGED, -1, -1)


def check_register(operations: Sequence[Operation]) -> Iterator[Violation]:
    writes = {item.argument: item for item in (_INITIAL_WRITE, *operations) if item.kind == "write"}
    reads: dict[str | None, list[Operation]] = defaultdict(list)
    successors: dict[str | None, Operation] = {}
    for operation in operations:
        if operation.outcome != ACKNOWLEDGED:
            continue
        value = operation.result
        if value not in writes:
            yield Violation("unwritten-value", f"no client wrote the result of {operation}")
        elif writes[value].outcome == REFUSED:
            yield Violation("refused-write", f"{operation} saw {writes[value]}")
        if operation.kind == "read":
            reads[value].append(operation)
        elif successors.setdefault(value, operation) is not operation:
            yield Violation("lost-write", f"{successors[value]} and {operation} replaced one value")

    chain_heads = [_INITIAL_WRITE] + [
        write
        for value, write in writes.items()
        if write.outcome != ACKNOWLEDGED and (value in reads or value in successors)
    ]
    chains = []
    for head in chain_heads:
        chain = [head]
        while successor := successors.pop(chain[-1].argument, None):
            chain.append(successor)
        versions = [
            (version, operation)
            for version, write in enumerate(chain)
            for operation in (write, *reads.get(write.argument, ()))
        ]
        yield from check_real_time_order(versions)
        chains.append([operation for _, operation in versions])
    if successors:
        write = min(successors.values(), key=lambda operation: operation.start_ns)
        yield Violation("linearizability", f"no sequence of writes leads to {write}")
    yield from _check_chain_order(chains)


def _check_chain_order(chains: Sequence[Sequence[Operation]]) -> Iterator[Violation]:
    bounds = [
        (
            min(chain, key=lambda operation: operation.latest_effect_ns),
            max(chain, key=lambda operation: operation.start_ns),
        )
        for chain in chains
    ]
    bounds.sort(key=lambda pair: pair[0].latest_effect_ns)
    for (first, last), (other_first, other_last) in combinations(bounds, 2):
        must_follow = other_first.latest_effect_ns < last.start_ns
        if must_follow and first.latest_effect_ns < other_last.start_ns:
            yield describe_inversion(other_first, last)
