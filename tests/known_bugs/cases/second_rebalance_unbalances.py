"""O15: rebalance brings every shard within 7.5% of the mean, and moves nothing within 10%.

Trigger: add-shard and rebalance, and then rebalance again before the new shard's next checkpoint
(120 s by default). The control runs `verify` in between, which takes a checkpoint.
Expected: the second rebalance moves nothing.
Actual: the imported slots weigh 0 bytes, so it moves a third of the other shards' data again.
"""

from migration_support import Cluster, run_script
from verdict import IS_CONTROL

KEY_COUNT = 60_000


def get_key_counts(cluster):
    return [cluster.get_primary(shard_id)["key_count"] for shard_id in range(3)]


def check_promise():
    with Cluster(3, 2) as cluster:
        cluster.load_commands(("SET", f"key{index}", "v" * 500) for index in range(KEY_COUNT))
        cluster.run_admin_command("verify")
        cluster.run_admin_command("add-shard", "--wait")
        history = []
        for _ in range(3):
            cluster.run_admin_command("rebalance", "--wait")
            history.append(get_key_counts(cluster))
            if IS_CONTROL:
                cluster.run_admin_command("verify")
        max_error = max(abs(count * 3 / KEY_COUNT - 1) for counts in history for count in counts)
        return max_error > 0.15, (
            f"key counts of equal-sized keys per shard after each rebalance: {history}; "
            f"largest distance from the mean {max_error:.0%}"
        )


run_script(check_promise)
