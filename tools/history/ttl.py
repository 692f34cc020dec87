"""Relative and long TTLs end on time, by a clock that no fault touches.

Each key is written once, so even a jump of all clocks cannot make it exist a second time.
"""

import math
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence

from history.client import Command
from history.clock_faults import ClockFault, get_tolerance_ms
from history.expiry import STRING_VALUE
from history.operation import ACKNOWLEDGED, REFUSED, Operation, Violation
from history.workloads import Session, Workload, retry_until_acknowledged

_TTLS_MS = (200, 500, 500, 2000, 5000, 60_000, 30 * 86_400_000)
_RECENT_KEY_COUNT = 8
_FINAL_READ_COUNT = 100


class TtlWorkload(Workload):
    """An operation's argument is the TTL, and the Unix milliseconds before and after it."""

    is_checked_in_backups = False

    def __init__(self, session: Session, object_name: str, keys: Sequence[str]) -> None:
        super().__init__(session, object_name, keys)
        self._written_keys = [self._keys[0]]

    def send_write(self) -> Operation:
        key = f"{self._keys[0]}:{next(self._unique_names)}"
        ttl_ms = self._generator.choice(_TTLS_MS)
        self._written_keys.append(key)
        return self._send_and_record(key, ttl_ms)

    def send_read(self) -> Operation:
        is_recent = self._generator.random() < 0.7
        keys = self._written_keys[-_RECENT_KEY_COUNT:] if is_recent else self._written_keys
        return self._send_and_record(self._generator.choice(keys), None)

    def read_final_state(self, operations: Sequence[Operation]) -> None:
        self._written_keys += [item.key for item in operations if item.kind == "write"]
        for _ in range(_FINAL_READ_COUNT):
            retry_until_acknowledged(self.send_read, f"a read of {self.object_name}")

    def _send_and_record(self, key: str, ttl_ms: int | None) -> Operation:
        unix_ms = time.time_ns() // 10**6
        command: Command = ["GET", key]
        if ttl_ms and self._generator.random() < 0.7:
            command = ["SET", key, STRING_VALUE, "PX", ttl_ms]
        elif ttl_ms:
            command = ["SET", key, STRING_VALUE, "PXAT", unix_ms + ttl_ms]
        response = self._client.send_command(key, not ttl_ms, command)
        argument = [ttl_ms, unix_ms, time.time_ns() // 10**6]
        kind = "write" if ttl_ms else "read"
        return self._record_operation(response.make_operation(kind, key, argument))


def check_ttls(
    operations: Sequence[Operation], clock_tolerance_ms: int, faults: Sequence[ClockFault] = ()
) -> Iterator[Violation]:
    writes = {item.key: item for item in operations if item.kind == "write"}
    reads_by_key: dict[str, list[Operation]] = defaultdict(list)
    for operation in operations:
        if operation.kind == "read" and operation.outcome == ACKNOWLEDGED:
            reads_by_key[operation.key].append(operation)
    for key, reads in reads_by_key.items():
        write = writes.get(key)
        hits = [read for read in reads if read.result is not None]
        for hit in hits:
            if not write or hit.result != STRING_VALUE:
                yield Violation("unwritten-value", f"no write explains {hit}")
            elif write.outcome == REFUSED:
                yield Violation("refused-write", f"{hit} shows {write}")
        if write and write.outcome != REFUSED:
            yield from _check_key(write, reads, clock_tolerance_ms, faults)


def _check_key(
    write: Operation,
    reads: Sequence[Operation],
    clock_tolerance_ms: int,
    faults: Sequence[ClockFault],
) -> Iterator[Violation]:
    """A relative TTL starts on one node's clock and may end on another's, so both can deviate."""
    ttl_ms, write_start_ms, write_end_ms = write.argument
    hits = [read for read in reads if read.result is not None]
    created_ns = min([write.latest_effect_ns, *(hit.end_ns for hit in hits)])
    expired_ns = math.inf
    for miss in reads:
        if miss.result is None and miss.start_ns > created_ns:
            expired_ns = min(expired_ns, miss.end_ns)
            remaining_ms = write_start_ms + ttl_ms - miss.argument[2]
            fault_tolerance_ms = get_tolerance_ms(faults, write_start_ms, miss.argument[2])
            if remaining_ms > max(2 * clock_tolerance_ms, fault_tolerance_ms):
                description = f"{miss} ended {remaining_ms} ms before the deadline of {write}"
                yield Violation("early-expiry", description)
    for hit in hits:
        if hit.start_ns > expired_ns:
            yield Violation("reverted-expiry", f"{hit} found a key that had been reported expired")
        delay_ms = hit.argument[1] - write_end_ms - ttl_ms
        # A fault that neither request overlaps cannot delay the expiry.
        tolerance_ms = max(
            2 * clock_tolerance_ms,
            *(get_tolerance_ms(faults, *item.argument[1:]) for item in (write, hit)),
        )
        if write.outcome == ACKNOWLEDGED and delay_ms > tolerance_ms:
            description = f"{hit} started {delay_ms} ms after the deadline of {write}"
            yield Violation("late-expiry", description)
