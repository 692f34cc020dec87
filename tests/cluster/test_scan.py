"""SCAN on data that is larger than memory."""

from harness import Connection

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
