"""Measures the primary's CPU time per item of a stream that serves as a queue, as it ages."""

from collections.abc import Iterator, Sequence

from benchmarks.command_timing import read_cpu_nanoseconds, run_batch
from benchmarks.systems import Environment, start_system
from harness import Connection, encode_request

KEY = "queue"
READ_COUNT = 100
READS_PER_BATCH = 100
RETAINED_COUNT = 100_000
SAMPLE_COUNT = 10
_ADD_AND_READ = READ_COUNT * encode_request(
    "XADD", KEY, "MAXLEN", "~", RETAINED_COUNT, "0-*", "job", bytes(range(64))
) + encode_request("XREADGROUP", "GROUP", "g", "c", "COUNT", READ_COUNT, "STREAMS", KEY, ">")


def _encode_batch(first_number: int) -> bytes:
    requests = []
    for first in range(first_number, first_number + READS_PER_BATCH * READ_COUNT, READ_COUNT):
        ids = [b"0-%d" % number for number in range(first, first + READ_COUNT)]
        requests += [_ADD_AND_READ, encode_request("XACK", KEY, "g", *ids)]
    return b"".join(requests)


def time_stream_queue(
    environment: Environment, specifications: Sequence[str], item_count: int
) -> Iterator[str]:
    """Each item is added, read by a group, acknowledged and trimmed."""
    batch_size = READS_PER_BATCH * READ_COUNT
    sample_size = max(1, item_count // SAMPLE_COUNT // batch_size) * batch_size
    for specification in specifications:
        with (
            start_system(environment, specification, ["--memory=512MiB"]) as system,
            Connection(system.primary_address) as connection,
        ):
            connection.execute_command("XGROUP", "CREATE", KEY, "g", 0, "MKSTREAM")
            times = []
            for first in range(1, SAMPLE_COUNT * sample_size, sample_size):
                start_nanoseconds = read_cpu_nanoseconds(system.pids[0])
                for number in range(first, first + sample_size, batch_size):
                    run_batch(connection, _encode_batch(number))
                nanoseconds = read_cpu_nanoseconds(system.pids[0]) - start_nanoseconds
                times.append(f"{nanoseconds / sample_size / 1000:.2f}")
            (group,) = connection.execute_command("XINFO", "GROUPS", KEY)
            state = dict(zip(group[::2], group[1::2], strict=True))
            if (state[b"pending"], state[b"entries-read"]) != (0, SAMPLE_COUNT * sample_size):
                raise RuntimeError(f"{specification} has not processed every item: {state}")
            yield f"{specification}, us per item in each {sample_size} items: {' '.join(times)}"
