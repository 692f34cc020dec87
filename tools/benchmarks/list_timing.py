"""Measures the primary's CPU time per item of a list that serves as a queue, as it ages."""

import random
from collections.abc import Iterator, Sequence

from benchmarks.command_timing import read_cpu_nanoseconds, run_batch
from benchmarks.systems import Environment, start_system
from harness import Connection, encode_request

KEY = "queue"
# More than a memtable holds, so that the pops remove entries of runs.
BACKLOG_COUNT = 1_000_000
BATCH_SIZE = 10_000
SAMPLE_COUNT = 10


def time_list_queue(
    environment: Environment, specifications: Sequence[str], item_count: int
) -> Iterator[str]:
    """Each item has an RPUSH and an LPOP of its own."""
    items = [random.randbytes(64) for _ in range(BATCH_SIZE)]
    batch = b"".join(
        encode_request("RPUSH", KEY, item) + encode_request("LPOP", KEY) for item in items
    )
    batch_count = max(1, item_count // SAMPLE_COUNT // BATCH_SIZE)
    sample_size = batch_count * BATCH_SIZE
    for specification in specifications:
        with (
            start_system(environment, specification, ["--memory=512MiB"]) as system,
            Connection(system.primary_address) as connection,
        ):
            for _ in range(BACKLOG_COUNT // BATCH_SIZE):
                connection.execute_command("RPUSH", KEY, *items)
            times = []
            for _ in range(SAMPLE_COUNT):
                start_nanoseconds = read_cpu_nanoseconds(system.pids[0])
                for _ in range(batch_count):
                    run_batch(connection, batch)
                nanoseconds = read_cpu_nanoseconds(system.pids[0]) - start_nanoseconds
                times.append(f"{nanoseconds / sample_size / 1000:.2f}")
            if connection.execute_command("LRANGE", KEY, BACKLOG_COUNT - BATCH_SIZE, -1) != items:
                raise RuntimeError(f"the queue of {specification} has other items")
            yield f"{specification}, us per item in each {sample_size} items: {' '.join(times)}"
