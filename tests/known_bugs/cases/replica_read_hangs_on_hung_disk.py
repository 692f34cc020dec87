"""A READONLY read on a replica whose disk hangs is never answered or redirected.

Promise (C4): a replica that cannot confirm a read within 1 s redirects it.

Trigger: the disk of replica n2 stops completing reads and writes, and n2 is demoted to a learner.
A client that has sent READONLY then asks it for an uncached member of a large sorted set.

Expected: MOVED to the primary, as the same connection gets for a GET.
Actual: no reply for as long as the disk hangs. Every later request on the connection waits too.

--control omits the disk hang. Needs root, cc and libfuse3-dev.
"""

import hashlib
import time

from blocking_file_system import mount_blocking_disk
from cluster_support import Cluster, run_main, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL

REPLY_TIMEOUT_SECONDS = 40


def make_member(index):
    return hashlib.sha256(str(index).encode()).hexdigest()


def run_scenario():
    flags = ["--memory", "48MiB", "--segment-size", "2MiB", "--checkpoint-interval", "1s"]
    with Cluster(11300, node_flags=flags) as cluster:
        start_hang = mount_blocking_disk(cluster, "n2")
        cluster.start_all()
        cluster.move_primary("n1")
        copies = cluster.get_copies()
        primary = Connection(copies["n1"]["address"])
        for first_index in range(0, 400_000, 500):
            indexes = range(first_index, first_index + 500)
            primary.execute_command(
                "ZADD", "leaderboard", *(x for i in indexes for x in (i, make_member(i)))
            )
        time.sleep(3)
        cluster.wait_until_healthy()
        replica = Connection(copies["n2"]["address"], REPLY_TIMEOUT_SECONDS)
        replica.execute_command("READONLY")
        if not IS_CONTROL:
            start_hang()
        primary.execute_command("SET", "key", "value")
        if not IS_CONTROL:
            wait_until(
                lambda: cluster.get_copies(node="n1")["n2"]["role"] == "learner", "n2 is demoted"
            )
        get_reply = replica.execute_pipeline([("GET", "key")])[0]
        start_time = time.monotonic()
        try:
            reply = replica.execute_pipeline([("ZSCORE", "leaderboard", make_member(12345))])[0]
        except TimeoutError:
            return (
                True,
                f"GET returned {get_reply!r}, but ZSCORE got no reply in {REPLY_TIMEOUT_SECONDS} s",
            )
        elapsed_seconds = time.monotonic() - start_time
        return elapsed_seconds > 5, f"ZSCORE returned {reply!r} after {elapsed_seconds:.2f} s"


run_main(run_scenario)
