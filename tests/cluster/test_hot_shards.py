"""Saturated shards. A closed loop with thousands of outstanding requests saturates any machine."""

import urllib.request

from harness import compute_slot, wait_until

SATURATING_FLAGS = ("--connections=16", "--pipeline=1024", "--threads=4", "--duration=1h")


def test_slots_move_off_a_saturated_shard(cluster):
    def has_relief_succeeded():
        operations = cluster.get_status()["operations"]
        return any(o["type"] == "relieve-shard" and o["state"] == "succeeded" for o in operations)

    data_flags = ("--workload=incr", "--counters=5000", "--zipf=0", "--slots=0-8191")
    load = cluster.start_load(*data_flags, *SATURATING_FLAGS)
    wait_until(has_relief_succeeded, "a relief has succeeded", timeout=120, interval=1)
    assert load.stop_load()["read_back"] == "complete"
    ranges = cluster.get_status()["shards"][0]["slots"]
    assert 2000 < sum(last - first + 1 for first, last in ranges) < 6000


def test_status_top_and_metrics_name_a_slot_that_cannot_be_split(cluster):
    def find_saturation():
        saturations = (shard["saturation"] for shard in cluster.get_status()["shards"])
        return next((item for item in saturations if item and item["hot_key"]), None)

    def prints_key(*arguments):
        return expected_text in cluster.run_admin_command(*arguments).stdout

    load = cluster.start_load("--workload=incr", "--counters=1", *SATURATING_FLAGS)
    saturation = wait_until(find_saturation, "status names a hot key", interval=1)
    slot, key = saturation["hot_slot"], saturation["hot_key"]
    assert compute_slot(key) == slot
    expected_text = f'on slot {slot}, which cannot be split; its hottest key is "{key}"'
    wait_until(lambda: prints_key("status"), "status prints the key")
    wait_until(lambda: prints_key("top", "--once", "--interval=200ms"), "top prints the key")

    shard_id = cluster.find_shard(slot)
    node_index = cluster.node_names.index(cluster.get_primary(shard_id)["node"])
    host, port = cluster.get_seeds()[node_index].split(":")
    with urllib.request.urlopen(f"http://{host}:{int(port) + 9}/metrics") as response:
        metrics = response.read().decode()
    assert f'pinkv_shard_hot_slot{{shard="{shard_id}"}} {slot}\n' in metrics
    assert key not in metrics
    load.stop_load()
    wait_until(lambda: find_saturation() is None, "the saturation has ended")
