"""A link with latency bursts.

This program copies frames between two TAP devices. Its arguments are the two inherited
descriptors and the path of a flag file. While that exists, frames are delayed by DELAY_SECONDS for
BURST_SECONDS of each PERIOD_SECONDS. It limits no bandwidth, and reorders nothing.
"""

import os
import select
import sys
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

DELAY_SECONDS, BURST_SECONDS, PERIOD_SECONDS = 0.008, 0.4, 1


def forward_frames(first, second, flag_path):
    frames, destinations = deque(), {first: second, second: first}
    while True:
        timeout = max(0.0, frames[0][0] - time.monotonic()) if frames else None
        for source in select.select(list(destinations), [], [], timeout)[0]:
            now = time.monotonic()
            is_delayed = now % PERIOD_SECONDS < BURST_SECONDS and flag_path.exists()
            with suppress(BlockingIOError):
                while True:
                    frame = os.read(source, 1 << 16)
                    frames.append((now + is_delayed * DELAY_SECONDS, destinations[source], frame))
        while frames and frames[0][0] <= time.monotonic():
            _, destination, frame = frames.popleft()
            with suppress(OSError):
                os.write(destination, frame)


if __name__ == "__main__":
    with suppress(OSError):  # The devices end with their network namespace.
        forward_frames(int(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]))
