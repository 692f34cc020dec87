"""Measures a handoff as a client sees it, on the moved slot and on another slot of its shard.

The load's percentiles cannot resolve a hold of a few milliseconds. This probe writes to both slots
at the same instants, on separate connections, so each held write has a partner that must not wait.
"""

import select
import statistics
import time
from dataclasses import dataclass

from harness import Connection

_BASELINE_SECONDS = 1


@dataclass(frozen=True)
class HandoffObservation:
    """Times are in seconds."""

    # Of the other slot, in the second before the hold.
    median_latency_before: float
    # Of the partners of the held writes.
    other_latencies: list[float]
    # The partners that were acknowledged no later than the first held write was redirected.
    overtaking_count: int
    # Of the first held write, until the target acknowledged it.
    moved_latency: float


def observe_handoff(
    source: str, target: str, moved_key: str, other_key: str, interval_seconds: float
) -> HandoffObservation:
    """Writes to the primary at `source`, open-loop, until it redirects `moved_key`."""
    send_times: list[float] = []
    moved_times: list[float] = []
    other_times: list[float] = []
    with Connection(source) as moved, Connection(source) as other, Connection(target) as successor:
        redirect_time = acknowledgement_time = 0.0
        next_send_time = time.monotonic()
        while not acknowledgement_time or len(other_times) < len(send_times):
            if not redirect_time and (now := time.monotonic()) >= next_send_time:
                send_times.append(now)
                moved.send_command("SET", moved_key, "")
                other.send_command("SET", other_key, "")
                next_send_time = now + interval_seconds
            timeout = None if redirect_time else max(0, next_send_time - time.monotonic())
            awaited = (successor if redirect_time else moved).socket
            readable = select.select([awaited, other.socket], [], [], timeout)[0]
            now = time.monotonic()
            for connection in readable:
                replies = connection.recv(1 << 16)
                acknowledgements, is_error, error = replies.partition(b"-")
                is_redirect = connection is moved.socket and error.startswith(b"MOVED")
                if not replies or (is_error and not is_redirect):
                    raise RuntimeError(f"the handoff probe received {replies[-200:]!r}")
                if connection is successor.socket:
                    acknowledgement_time = now
                    continue
                times = moved_times if connection is moved.socket else other_times
                times += [now] * acknowledgements.count(b"\n")
                if is_redirect:
                    redirect_time = now
                    successor.send_command("SET", moved_key, "")

    first_held = len(moved_times)
    hold_time = send_times[first_held]
    writes = list(zip(send_times, other_times, strict=True))
    return HandoffObservation(
        statistics.median(
            end - start
            for start, end in writes[:first_held]
            if start > hold_time - _BASELINE_SECONDS
        ),
        [end - start for start, end in writes[first_held:]],
        sum(end <= redirect_time for _, end in writes[first_held:]),
        acknowledgement_time - hold_time,
    )
