"""Promise: expired fields are removed, and a field may have 64 KiB.

Trigger: a hash has one permanent field and 1,200 fields with names of 64 KiB that expire together.
Expected: soon after the deadline, HGETALL returns the permanent field, and the primary stays.
Actual: the removal takes up to 2,048 due fields in one transaction, whatever their size. It exceeds
the 192 MiB of a transaction, so it fails and is repeated every second, for ever. Every command on
the hash fails. Each attempt also stops the event loop, which can cause a failover each time.
The control gives the same fields deadlines in groups of 25 that are 0.25 s apart.
"""

import time

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, WriteProbe, execute_until_accepted, run_script

BATCH_FIELD_COUNT = 25
LOAD_SECONDS = 40
OBSERVED_SECONDS = 30


def add_arguments(parser):
    parser.add_argument("--field-count", type=int, default=1200)
    parser.add_argument("--name-bytes", type=int, default=65536)


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--memory": "2GiB"}) as cluster:
        client = cluster.create_client(timeout=10)
        client.execute_command("HSET", "hash", "permanent", "value")
        deadline = time.time() + LOAD_SECONDS
        for first in range(0, arguments.field_count, BATCH_FIELD_COUNT):
            names = (
                (b"%d:" % index).ljust(arguments.name_bytes, b"x")
                for index in range(first, first + BATCH_FIELD_COUNT)
            )
            offset = 0.25 * first / BATCH_FIELD_COUNT if arguments.control else 0
            options = ("PXAT", int(1000 * (deadline + offset)), "FIELDS", BATCH_FIELD_COUNT)
            pairs = (part for name in names for part in (name, 1))
            client.execute_command("HSETEX", "hash", *options, *pairs)
        if time.time() > deadline - 1:
            raise TimeoutError(f"the load took longer than LOAD_SECONDS={LOAD_SECONDS}")
        first_epoch = cluster.get_shard(0)["epoch"]
        probe = WriteProbe(cluster, "unrelated")
        time.sleep(deadline + OBSERVED_SECONDS - time.time())
        failover_count = cluster.get_shard(0)["epoch"] - first_epoch
        probe_summary = probe.stop_probe()
        reply = execute_until_accepted(client, 15, "HGETALL", "hash")
        text = (
            repr(reply) if isinstance(reply, (ReplyError, OSError)) else f"{len(reply) // 2} fields"
        )
        deletion_reply = execute_until_accepted(client, 15, "DEL", "hash")
        return reply != [b"permanent", b"value"] or failover_count > 3, (
            f"{OBSERVED_SECONDS} s after the deadline: {failover_count} new epochs; "
            f"HGETALL: {text}; DEL: {deletion_reply!r}; unrelated key: {probe_summary}"
        )


run_script(check_promise, add_arguments)
