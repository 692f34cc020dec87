"""Damaged records on several running copies at once."""

import pytest

from harness import ReplyError, wait_until

ITEM_COUNT = 20_000
BATCH_SIZE = 500


def make_item(index):
    return b"<item %017d>" % index


def write_items(connection):
    for first in range(0, ITEM_COUNT, BATCH_SIZE):
        indexes = range(first, first + BATCH_SIZE)
        strings = [part for index in indexes for part in (f"{{a}}{index}", make_item(index))]
        members = [part for index in indexes for part in (index, make_item(index))]
        connection.execute_command("MSET", *strings)
        connection.execute_command("ZADD", "{a}board", *members)
        connection.execute_command("HSET", "{a}hash", *members)
        connection.execute_command("APPEND", "{a}paged", b"".join(map(make_item, indexes)))


def assert_items(connection):
    for first in range(0, ITEM_COUNT, BATCH_SIZE):
        indexes = range(first, first + BATCH_SIZE)
        items = [make_item(index) for index in indexes]
        assert connection.execute_command("MGET", *(f"{{a}}{index}" for index in indexes)) == items
        assert connection.execute_command("ZRANGE", "{a}board", first, indexes[-1]) == items
        assert connection.execute_command("HMGET", "{a}hash", *indexes) == items
    paged = connection.execute_command("GET", "{a}paged")
    assert paged == b"".join(map(make_item, range(ITEM_COUNT)))


def damage_item(cluster, name, index, bit_mask=0xFF, byte_count=1):
    """Damages every stored occurrence of the item on one node."""
    flip_count = 0
    for path in (cluster.directory / name).rglob("*"):
        if path.suffix not in (".values", ".range"):
            continue
        with path.open("r+b") as file:
            content = file.read()
            offset = -1
            while (offset := content.find(make_item(index), offset + 1)) >= 0:
                file.seek(offset)
                file.write(bytes(byte ^ bit_mask for byte in content[offset : offset + byte_count]))
                flip_count += 1
    assert flip_count >= 5, "the string, both orderings, the field or the page is missing"


@pytest.fixture
def cold_cluster(start_cluster):
    """One shard whose items are in checkpoint files and in no cache, and a spare node."""
    cluster = start_cluster(node_count=4, shard_count=1, segment_size="16MiB")
    write_items(cluster.connect_to_primary("a"))
    cluster.run_admin_command("verify")  # Takes a checkpoint on every copy.
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.wait_until_healthy()
    return cluster


def list_copy_nodes(cluster):
    return [copy["node"] for copy in cluster.get_copies(0)]


def list_condition_names(cluster):
    return [condition["name"] for condition in cluster.get_status()["conditions"]]


@pytest.mark.parametrize("bit_mask", [0x01, 0xFF])
def test_two_damaged_copies_restore_a_lost_third(cold_cluster, bit_mask):
    cluster = cold_cluster
    first, second, third = list_copy_nodes(cluster)
    damage_item(cluster, first, 4_000, bit_mask)
    damage_item(cluster, second, 14_000, bit_mask)
    cluster.kill_node(third)
    cluster.run_admin_command("drain-node", third, "--wait", timeout=120)

    wait_until(lambda: third not in list_copy_nodes(cluster), "the lost copy is replaced")
    assert {first, second} < set(list_copy_nodes(cluster))
    cluster.run_admin_command("verify")
    assert_items(cluster.connect_to_primary("a"))


def test_verify_repairs_every_copy(cold_cluster):
    cluster = cold_cluster
    names = list_copy_nodes(cluster)
    for index, name in zip((3_000, 9_000, 15_000), names, strict=True):
        damage_item(cluster, name, index)

    assert cluster.run_admin_command("verify").stdout.count("rewrote damaged files") == 3
    assert "rewrote" not in cluster.run_admin_command("verify").stdout
    assert_items(cluster.connect_to_primary("a"))


def test_member_with_the_same_wrong_byte_on_every_copy_is_corrected(cold_cluster):
    cluster = cold_cluster
    for name in list_copy_nodes(cluster):
        damage_item(cluster, name, 9_000)
    wait_until(
        lambda: cluster.run_admin_command("verify", check=False).stdout.count("keys: 3") == 3,
        "every copy has lost only the string, the field and the page",
        120,
    )
    connection = cluster.connect_to_primary("a")
    assert connection.execute_command("ZSCORE", "{a}board", make_item(9_000)) == b"9000"
    members = connection.execute_command("ZRANGE", "{a}board", 0, -1)
    assert members == [make_item(index) for index in range(ITEM_COUNT)]


def test_lost_value_is_reported_and_survives_backup_as_an_error(
    cold_cluster, start_cluster, tmp_path
):
    cluster = cold_cluster
    for name in list_copy_nodes(cluster):
        damage_item(cluster, name, 9_000, byte_count=4)
    cluster.run_admin_command("backup", "--output-dir", tmp_path)
    restored = start_cluster(shard_count=1)
    restored.run_admin_command("restore", "--input-dir", tmp_path)

    for each in (cluster, restored):
        verification = each.run_admin_command("verify", check=False)
        assert verification.returncode != 0
        assert "DATA LOSS: unreadable keys: 4" in verification.stdout
        wait_until(lambda each=each: "data_loss" in list_condition_names(each), "it is reported")
        connection = each.connect_to_primary("a")
        for command in (("GET", "{a}9000"), ("HGET", "{a}hash", 9_000)):
            with pytest.raises(ReplyError, match="ERR data loss"):
                connection.execute_command(*command)
        assert connection.execute_command("GET", "{a}9001") == make_item(9_001)
        assert connection.execute_command("DEL", "{a}9000", "{a}board", "{a}hash", "{a}paged") == 4
        each.run_admin_command("verify")
