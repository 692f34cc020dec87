"""SCAN and KEYS across failovers and migrations."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from harness import Connection, ReplyError, compute_slot

KEY_COUNT = 100_000
KEYS_PER_COMMAND = 500


def test_scan_returns_each_key_once_across_a_failover(start_cluster):
    cluster = start_cluster(shard_count=1, memory="64MiB", segment_size="4MiB")
    client = cluster.create_client()
    names = [b"{%d}%d" % (index // 25_000, index) for index in range(KEY_COUNT)]
    for first in range(0, KEY_COUNT, KEYS_PER_COMMAND):
        batch = names[first : first + KEYS_PER_COMMAND]
        client.execute_command("MSET", *(part for name in batch for part in (name, bytes(800))))
    # The digest is computed from a checkpoint, so the values are in segments afterwards.
    cluster.run_admin_command("verify")

    scanned_names = []
    cursor = 0
    with Connection(cluster.get_primary(0)["address"]) as connection:
        while len(scanned_names) < KEY_COUNT // 2:
            cursor, page = connection.execute_command("SCAN", cursor, "COUNT", 1000)
            scanned_names += page
    node = cluster.get_copies(0, "replica")[0]["node"]
    cluster.run_admin_command("failover", "--shard", 0, "--to-node", node, "--wait")
    with Connection(cluster.get_primary(0)["address"]) as connection:
        page_sizes = []
        while cursor != b"0":
            cursor, page = connection.execute_command("SCAN", cursor, "COUNT", 100)
            scanned_names += page
            page_sizes.append(len(page))
        # Pages grow only once the scan is read ahead.
        assert page_sizes[0] < 200 < max(page_sizes)
        assert sorted(scanned_names) == sorted(names)
        assert sorted(connection.execute_command("KEYS", "*")) == sorted(names)


@pytest.mark.parametrize("shard_ids", [[1], [1, 0]], ids=["leaves", "leaves_and_returns"])
def test_scan_fails_if_a_slot_migrates_between_its_pages(cluster, shard_ids):
    names = {b"cart:%d" % index for index in range(2000)}
    client = redis.RedisCluster.from_url(f"redis://{cluster.get_seeds()[0]}")
    client.mset_nonatomic(dict.fromkeys(names, 1))
    with Connection(cluster.get_primary(0)["address"]) as connection:
        cursor = connection.execute_command("SCAN", 0)[0]
    assert int(cursor) < 2**53
    scan = client.scan_iter(count=10)
    next(scan)
    for shard_id in shard_ids:
        cluster.migrate_slots("4000-4999", shard_id)
    with pytest.raises(redis.ResponseError, match="scan all shards again"):
        list(scan)
    for copy in cluster.get_copies(0) + cluster.get_copies(1):
        with Connection(copy["address"]) as connection, pytest.raises(ReplyError, match="changed"):
            connection.execute_command("SCAN", cursor)
    assert set(client.scan_iter(count=10)) == names


def test_keys_lists_all_or_nothing_of_a_slot_that_leaves_and_returns(cluster):
    names = {b"{cart}%04d" % index + b"a" * 4000 + b"b" for index in range(600)}
    cluster.create_client().execute_command("MSET", *(part for key in names for part in (key, 1)))
    slot = compute_slot("cart")
    shard_id = cluster.find_shard(slot)
    with cluster.connect_to_primary("cart") as connection, ThreadPoolExecutor() as executor:
        # Each name takes millions of comparisons, so the command spans the migrations.
        reply = executor.submit(connection.execute_command, "KEYS", "*" + "a?" * 500 + "b")
        cluster.migrate_slots(slot, 1 - shard_id)
        cluster.migrate_slots(slot, shard_id)
        assert len(reply.result()) in (0, len(names))
        assert set(connection.execute_command("KEYS", "*")) == names


@pytest.mark.parametrize("leaves_during_scan", [False, True])
def test_glide_scan_includes_slots_that_arrive_behind_its_cursor(cluster, leaves_during_scan):
    names = {f"cart:{index}" for index in range(20_000)}
    for shard_id in range(2):
        with Connection(cluster.get_primary(shard_id)["address"]) as connection:
            connection.execute_pipeline(
                [("SET", name, 1) for name in names if compute_slot(name) // 8192 == shard_id]
            )
    if not leaves_during_scan:
        cluster.migrate_slots("3000-3999", 1)
    script = Path(__file__).parent / "outage_clients/glide_scan.mjs"
    scanned_names = set()
    with subprocess.Popen(
        ["node", script, cluster.get_seeds()[0]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as scan:

        def read_page():
            print(file=scan.stdin, flush=True)
            is_finished, *page = scan.stdout.readline().split()
            scanned_names.update(page)
            return is_finished == "false"

        assert read_page()
        if leaves_during_scan:
            cluster.migrate_slots("3000-3999", 1)
        while max(map(compute_slot, scanned_names), default=0) < 4000:
            assert read_page()
        cluster.migrate_slots("3000-3999", 0)
        while read_page():
            pass
    assert len(names - scanned_names) == 0
