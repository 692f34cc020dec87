"""Observes whether one key stays writable while something else occupies its shard."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.resp import ClusterClient


def write_during(
    client: ClusterClient, key: str, operation: Callable[[], Any]
) -> tuple[Any, list[float]]:
    """Increments `key` until `operation` returns, and at least once.

    Returns the result of `operation` and each write's seconds.
    """
    latencies: list[float] = []
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(operation)
        while not (latencies and result.done()):
            start = time.monotonic()
            client.execute_command("INCR", key)
            latencies.append(time.monotonic() - start)
    return result.result(), latencies
