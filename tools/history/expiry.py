"""Keys expire neither early nor late, and stay expired.

A key's name ends with its first deadline. Any client may create it with that deadline, or extend it
to a second one. No write reverses a step, however late it is executed, so a key passes through the
states absent, created, extended (optionally) and expired in that order.
"""

import math
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence

from history.client import Command
from history.clock_faults import ONE_MACHINE_TOLERANCE_MS, ClockFault, get_tolerance_ms
from history.operation import ACKNOWLEDGED, REFUSED, Operation, Violation
from history.workloads import Workload, retry_until_acknowledged

DEFAULT_CLOCK_TOLERANCE_MS = 2  # On one machine, only rounding to milliseconds.
EXTENSION_MS = 1500
MEMBER_COUNT = 200  # Above the size at which a set moves to the range index.
STRING_VALUE = "value"
_DEADLINE_INTERVAL_MS = 200
_MISS_RESULTS = (-2, None, 0)  # Of PEXPIRETIME, GET and SCARD.


class ExpiryWorkload(Workload):
    """Strings and large sets. A write's result is the key's deadline afterwards.

    An operation's argument is its action, and the Unix milliseconds before and after it.
    """

    is_checked_in_backups = False

    def send_write(self) -> Operation:
        key, deadline, is_string = self._choose_key(-_DEADLINE_INTERVAL_MS, 3000)
        if self._generator.random() < 0.1:
            return self._send_and_record(
                "extend", key, [["PEXPIREAT", key, deadline + EXTENSION_MS]]
            )
        if is_string:
            return self._send_and_record(
                "create", key, [["SET", key, STRING_VALUE, "NX", "PXAT", deadline]]
            )
        commands: list[Command] = [
            ["SADD", key, *range(MEMBER_COUNT)],
            ["PEXPIREAT", key, deadline, "NX"],
        ]
        return self._send_and_record("create", key, commands)

    def send_read(self) -> Operation:
        key, _, is_string = self._choose_key(-EXTENSION_MS - 500, 500)
        name = self._generator.choice(("PEXPIRETIME", "GET" if is_string else "SCARD"))
        return self._send_and_record(name, key, [])

    def read_final_state(self, operations: Sequence[Operation]) -> None:
        retry_until_acknowledged(self.send_read, f"a read of {self.object_name}")

    def _choose_key(self, min_offset_ms: int, max_offset_ms: int) -> tuple[str, int, bool]:
        """Returns the key, its first deadline, and whether it is a string."""
        unix_ms = time.time_ns() // 10**6 + self._generator.randint(min_offset_ms, max_offset_ms)
        index = unix_ms // _DEADLINE_INTERVAL_MS
        deadline = index * _DEADLINE_INTERVAL_MS
        return f"{self._keys[0]}:{deadline}", deadline, index % 4 > 0

    def _send_and_record(self, action: str, key: str, writes: Sequence[Command]) -> Operation:
        unix_ms = time.time_ns() // 10**6
        if writes:
            response = self._client.send_transaction(key, False, [*writes, ["PEXPIRETIME", key]])
            if response.outcome == ACKNOWLEDGED:
                response = response._replace(result=response.result[-1])
        else:
            response = self._client.send_command(key, True, [action, key])
        argument = [action, unix_ms, time.time_ns() // 10**6]
        kind = "write" if writes else "read"
        return self._record_operation(response.make_operation(kind, key, argument))


def check_expiry(
    operations: Sequence[Operation], clock_tolerance_ms: int, faults: Sequence[ClockFault] = ()
) -> Iterator[Violation]:
    """Skips the keys in use during a jump of all clocks, which clients may create again."""
    operations_by_key: dict[str, list[Operation]] = defaultdict(list)
    for operation in operations:
        if operation.outcome != REFUSED:
            operations_by_key[operation.key].append(operation)
    for key, key_operations in operations_by_key.items():
        start_ms = min(operation.argument[1] for operation in key_operations)
        end_ms = max(operation.argument[2] for operation in key_operations)
        fault_tolerance_ms = get_tolerance_ms(faults, start_ms, end_ms)
        if fault_tolerance_ms <= ONE_MACHINE_TOLERANCE_MS:
            tolerance_ms = max(clock_tolerance_ms, fault_tolerance_ms)
            yield from _check_key(key_operations, int(key.rpartition(":")[2]), tolerance_ms)


def _check_key(
    operations: Sequence[Operation], first_deadline: int, tolerance_ms: int
) -> Iterator[Violation]:
    second_deadline = first_deadline + EXTENSION_MS
    actions = {operation.argument[0] for operation in operations}
    valid_results = {first_deadline, STRING_VALUE, MEMBER_COUNT} if "create" in actions else set()
    may_be_extended = any(
        item.argument[0] == "extend" and (item.outcome != ACKNOWLEDGED or item.result > 0)
        for item in operations
    )
    if valid_results and may_be_extended:
        valid_results.add(second_deadline)
    answers = [operation for operation in operations if operation.outcome == ACKNOWLEDGED]
    hits = [answer for answer in answers if answer.result not in _MISS_RESULTS]
    for hit in hits:
        is_extended = may_be_extended and hit.result != first_deadline
        delay_ms = hit.argument[1] - (second_deadline if is_extended else first_deadline)
        if hit.result not in valid_results:
            yield Violation("unwritten-value", f"no executed write explains {hit}")
        elif delay_ms > tolerance_ms:
            yield Violation("late-expiry", f"{hit} started {delay_ms} ms after the deadline")
    extended_hits = [hit for hit in hits if hit.result == second_deadline]
    created_ns = min((hit.end_ns for hit in hits), default=math.inf)
    extended_ns = min((hit.end_ns for hit in extended_hits), default=math.inf)
    expired_ns = math.inf
    for miss in answers:
        if miss.result in _MISS_RESULTS and miss.start_ns > created_ns:
            expired_ns = min(expired_ns, miss.end_ns)
            # An expired key cannot be extended, so any extension preceded the expiry.
            remaining_ms = (second_deadline if extended_hits else first_deadline) - miss.argument[2]
            if remaining_ms > tolerance_ms:
                description = f"{miss} ended {remaining_ms} ms before the deadline"
                yield Violation("early-expiry", description)
    for hit in hits:
        if hit.start_ns > expired_ns:
            yield Violation("reverted-expiry", f"{hit} found a key that had been reported expired")
        elif hit.result == first_deadline and hit.start_ns > extended_ns:
            yield Violation("stale-read", f"{hit} lacks an extension that had been reported")
