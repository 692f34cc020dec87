"""Finds and moves the slot of a key in a MultiHostCluster."""

from harness.resp import compute_slot


def find_shard(cluster, key):
    slot = compute_slot(key)
    return next(
        shard["id"]
        for shard in cluster.get_status()["shards"]
        if any(first <= slot <= last for first, last in shard["slots"])
    )


def migrate_slot(cluster, key):
    """Moves the slot of `key` to another shard."""
    source = find_shard(cluster, key)
    target = next(shard for shard in cluster.list_shard_ids() if shard != source)
    cluster.run_admin_command(
        "migrate", "--slots", compute_slot(key), "--to-shard", target, "--wait"
    )
