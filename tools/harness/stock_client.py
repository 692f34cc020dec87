"""A stock Redis Cluster client in a process of its own, and the times of its replies."""

import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from itertools import pairwise
from typing import Self

from harness.build import REPOSITORY_ROOT

CLIENT_NAMES = ("ioredis", "node-redis", "glide", "redis-py")
_DIRECTORY = REPOSITORY_ROOT / "tests/cluster/outage_clients"


class StockClient:
    """A context manager. It writes each of `keys` every 20 ms. `settings` is default or tuned."""

    def __init__(self, name: str, settings: str, seeds: Sequence[str], keys: Sequence[str]) -> None:
        program = (
            (sys.executable, str(_DIRECTORY / "shopper.py"))
            if name == "redis-py"
            else ("node", str(_DIRECTORY / "shopper.mjs"))
        )
        self._command = [*program, name, settings, ",".join(seeds), *keys]
        self.success_times: dict[str, list[float]] = {key: [] for key in keys}
        self.errors: list[tuple[float, str]] = []

    def __enter__(self) -> Self:
        self._process = subprocess.Popen(
            self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self._reader = threading.Thread(target=self._read_replies)
        self._reader.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.kill()
        self._reader.join()
        self._process.communicate()

    def has_written_since(self, start_time: float) -> bool:
        """Whether every key has had a success after `start_time`, a time.monotonic()."""
        if (exit_code := self._process.poll()) is not None:
            raise RuntimeError(f"{self._command} exited with code {exit_code}")
        return all(times and times[-1] > start_time for times in self.success_times.values())

    def find_longest_outage(self, start_time: float, end_time: float) -> float:
        """The longest time in seconds for which some key had no success."""
        return max(
            later - earlier
            for times in self.success_times.values()
            for earlier, later in pairwise(
                [start_time, *(item for item in times if start_time < item < end_time), end_time]
            )
        )

    def _read_replies(self) -> None:
        for line in self._process.stdout or ():
            outcome, key, *message = line.split()
            if outcome == "ok":
                self.success_times[key].append(time.monotonic())
            else:
                self.errors.append((time.monotonic(), " ".join([key, *message])))
