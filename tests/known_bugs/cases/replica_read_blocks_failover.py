"""A long read on a replica keeps the whole shard without a primary after a failover.

Promise: C16 (a long command lets commands on other keys run; a failover discards it), K2 (failover
within a second) and, with --sigterm, K1 and O30 (no request fails in a rolling restart).
Trigger: a READONLY client runs a read of about 20 s on a sorted set, on each replica. Another
client increments one member of that set. Then the primary's node is killed, or gets SIGTERM.
Expected: a write to an unrelated key succeeds within about a second.
Actual: the elected replica serves nothing until its read has ended, because the read blocks the
applier. Requests fail with CLUSTERDOWN after 8 s.
With --control no member is incremented, so the same read does not block the applier.
With --one-replica only the preferred successor runs the read.
"""

import signal
import sys
import threading
import time
from collections import Counter

from commands_support import create_cluster, find_hash_tag, run_check
from harness import Connection, ReplyError, compute_slot

KEY = "board"
MEMBER_COUNT = 300_000
READ_SECONDS = 20
MAX_OUTAGE_SECONDS = 5


def create_read(operand_count):
    """The repeated operand stands for a larger sorted set, which would take longer to load."""
    return ["ZINTERCARD", operand_count, *[KEY] * operand_count]


def measure_longest_outage(addresses, key, duration_seconds):
    """Writes `key`. Returns the longest time without success, and the error counts."""
    error_counts = Counter()
    start_time = success_time = time.monotonic()
    longest_seconds = 0.0
    index = 0
    while success_time < start_time + duration_seconds:
        if time.monotonic() > start_time + 120:
            return time.monotonic() - success_time, error_counts
        try:
            with Connection(addresses[index % len(addresses)]) as connection:
                connection.execute_command("SET", key, "1")
            longest_seconds = max(longest_seconds, time.monotonic() - success_time)
            success_time = time.monotonic()
        except (OSError, ReplyError) as error:
            if isinstance(error, ReplyError) and error.code != "MOVED":
                error_counts[error.code] += 1
            index += 1
        time.sleep(0.01)
    return longest_seconds, error_counts


def check_failover(is_control):
    with create_cluster(shard_count=2) as cluster:
        # n3 has no primary, which makes it the preferred successor.
        shard_id = cluster.find_shard(compute_slot(KEY))
        for moved_shard_id, name in [(shard_id, "n1"), (1 - shard_id, "n2")]:
            if cluster.get_primary(moved_shard_id)["node"] != name:
                cluster.run_admin_command("failover", "--shard", moved_shard_id, "--to-node", name)
        other_key = find_hash_tag(cluster, shard_id)
        writer = cluster.connect_to_primary(KEY)
        for first in range(0, MEMBER_COUNT, 10_000):
            numbers = range(first, first + 10_000)
            writer.execute_command(
                "ZADD", KEY, *(part for n in numbers for part in (n, f"user{n}"))
            )
        cluster.wait_until_healthy()
        primary = cluster.get_primary(shard_id)
        replicas = sorted(cluster.get_copies(shard_id, "replica"), key=lambda copy: copy["node"])
        replica_addresses = [copy["address"] for copy in replicas]
        reader_count = 1 if "--one-replica" in sys.argv else 2
        readers = [Connection(address) for address in replica_addresses[-reader_count:]]
        durations = []
        for reader in readers * 3:
            reader.execute_command("READONLY")
            start_time = time.monotonic()
            reader.execute_command(*create_read(40))
            durations.append(time.monotonic() - start_time)
        for reader in readers:
            reader.send_command(*create_read(int(40 * READ_SECONDS / min(durations))))
        time.sleep(0.5)
        if not is_control:
            writer.execute_command("ZINCRBY", KEY, 1, "user1")
        time.sleep(0.2)
        signal_number = signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL
        timer = threading.Timer(0.3, cluster.kill_node, (primary["node"], signal_number))
        timer.start()
        addresses = [primary["address"], *replica_addresses]
        seconds, error_counts = measure_longest_outage(addresses, other_key, 6)
        timer.join()
    return seconds > MAX_OUTAGE_SECONDS, (
        f"after {signal_number.name} of the primary, SET of an unrelated key failed for "
        f"{seconds:.1f} s; error replies: {dict(error_counts)}"
    )


run_check(check_failover)
