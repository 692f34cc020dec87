"""L12, L13 and the runbook's remedy for disk-full: moving slots away lets a shard write again.

Trigger: shard 0 fills its three 200 MiB disks (tmpfs; needs root), and a quarter of its slots then
migrate to shard 1 on other nodes. The control migrates 60% of them.
Expected: their space is freed, and shard 0 accepts writes.
Actual: compaction tolerates garbage of half the live bytes even on a full disk, so nothing is
freed.
"""

import itertools
import os
import time

from harness.resp import ClusterClient, ReplyError, compute_slot
from migration_support import MIB, Cluster, find_tag, run_script
from verdict import IS_CONTROL

TIMEOUT_SECONDS = 130  # Longer than checkpoint-interval.


def fill_shard(client):
    """Writes keys of shard 0 until it has refused them for 5 s."""
    value, last_write_time = os.urandom(100_000), time.monotonic()
    for key in (f"key{index}" for index in itertools.count()):
        try:
            if compute_slot(key) < 8192:
                client.execute_command("SET", key, value)
                last_write_time = time.monotonic()
        except ReplyError:
            if time.monotonic() - last_write_time > 5:
                return
            time.sleep(0.2)


def describe_shard(cluster):
    return (
        f"{cluster.get_primary(0)['key_count']} keys in "
        f"{cluster.measure_file_bytes('n1', 'shard-0-*/*.values')} bytes"
    )


def check_promise():
    disk_sizes = dict.fromkeys(("n1", "n2", "n3"), 200 * MIB)
    with (
        Cluster(6, 2, {"segment-size": "4MiB"}, disk_sizes=disk_sizes) as cluster,
        ClusterClient(cluster.get_seeds(), 20) as client,
    ):
        if sorted(cluster.get_shard(0)["placement"]) != sorted(disk_sizes):
            raise RuntimeError("shard 0 is not placed on n1, n2 and n3")
        fill_shard(client)
        before = describe_shard(cluster)
        cluster.migrate_slots("0-4914" if IS_CONTROL else "0-2047", 1)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        reply = None
        while reply != "OK" and time.monotonic() < deadline:
            time.sleep(1)
            try:
                reply = client.execute_command("SET", find_tag(8000, 8191), "value")
            except ReplyError as error:
                reply = str(error)
        return reply != "OK", (
            f"shard 0 had {before} and has {describe_shard(cluster)}; SET returns {reply!r}"
        )


run_script(check_promise)
