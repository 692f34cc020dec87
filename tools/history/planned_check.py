"""The stricter rules for a history with planned operations but no fault."""

from collections.abc import Iterator, Sequence

from history.operation import REFUSED, UNKNOWN, Operation, Violation

# The server holds a request for at most 8 s.
_MAX_REQUEST_DURATION_NS = 10 * 10**9


def require_known_outcome(operation: Operation) -> Operation:
    """A stock client re-sends after a disconnect, so such a write must not have been executed."""
    is_disconnected = operation.outcome == UNKNOWN and "TimeoutError" not in operation.result
    return operation._replace(outcome=REFUSED) if is_disconnected else operation


def check_no_disruption(operations: Sequence[Operation]) -> Iterator[Violation]:
    for operation in operations:
        if operation.outcome == REFUSED:
            is_disrupted = operation.result.startswith(("CLUSTERDOWN", "TRYAGAIN", "LOADING"))
        else:
            is_disrupted = operation.end_ns - operation.start_ns > _MAX_REQUEST_DURATION_NS
            is_disrupted &= operation.outcome == UNKNOWN
        if is_disrupted:
            yield Violation("planned-disruption", str(operation))
