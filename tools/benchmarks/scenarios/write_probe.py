"""Measures a write outage as a client with a short timeout sees it.

The load generator keeps waiting for requests that it sent to a paused server, so its stalls show
the length of the pause and not when another copy took over.
"""

import itertools
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Self

from harness import Connection, ReplyError

# In slot 0.
_PROBE_KEY = "write-probe:{3560}"
_WRITE_INTERVAL_SECONDS = 0.002
_SOCKET_TIMEOUT_SECONDS = 2


def _find_longest_gap(times: Sequence[float]) -> float:
    return max(later - earlier for earlier, later in itertools.pairwise(times))


class WriteProbe:
    """While the context is open, one thread per server keeps trying to write one key there."""

    def __init__(self, addresses: Sequence[str]) -> None:
        self._is_stopped = threading.Event()
        self._acknowledgements: list[tuple[float, str]] = []
        self._threads = [
            threading.Thread(target=self._send_writes, args=[address]) for address in addresses
        ]

    def __enter__(self) -> Self:
        self._start_time = time.monotonic()
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._end_time = time.monotonic()
        self._is_stopped.set()
        for thread in self._threads:
            thread.join()

    @property
    def longest_gap_seconds(self) -> float:
        times = sorted(seconds for seconds, _ in self._acknowledgements)
        return _find_longest_gap([self._start_time, *times, self._end_time])

    def has_acknowledgement(self) -> bool:
        return bool(self._acknowledgements)

    def list_handover_gaps(self) -> list[float]:
        """For each change of the acknowledging server, the longest gap in seconds between the last
        two acknowledgements before it and the first two after it."""
        times, addresses = zip(*sorted(self._acknowledgements), strict=True)
        changes = (
            index for index in range(1, len(times)) if addresses[index] != addresses[index - 1]
        )
        return [_find_longest_gap(times[max(0, index - 2) : index + 2]) for index in changes]

    def _send_writes(self, address: str) -> None:
        while not self._is_stopped.wait(_WRITE_INTERVAL_SECONDS):
            with suppress(OSError), Connection(address, _SOCKET_TIMEOUT_SECONDS) as connection:
                while not self._is_stopped.wait(_WRITE_INTERVAL_SECONDS):
                    with suppress(ReplyError):
                        connection.execute_command("SET", _PROBE_KEY, "")
                        self._acknowledgements.append((time.monotonic(), address))
