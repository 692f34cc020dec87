"""`recover-shard` deletes the last instance of migrated slots, whose new owner then restarts
without them.

Promises (O32, O33, D7): only writes after the named log address are lost, and data stays until its
new owner has it.
Trigger: one node is down while slots 0-999 migrate from shard 0 to shard 1. The two other nodes of
both shards are destroyed. The node returns, with all keys of those slots in its copy of shard 0,
and both shards are recovered.
Expected: the keys, written before the named address of shard 0 and never changed, are served or can
be salvaged.
Actual: shard 0 drops them, shard 1 adopts empty slots, and `salvage` finds them in no directory.
With --control the node stops after the migration.
"""

import re
import shutil
import time

from harness.resp import compute_slot
from operator_cluster import Cluster, run_check, run_pinkv
from recovery_steps import count_mismatches, write_keys

KEYS = [key for key in (f"cart:{index}" for index in range(3000)) if compute_slot(key) < 1000][:100]


def count_salvageable_keys(cluster):
    """The largest key count of one copy directory. All nodes must be stopped."""
    key_counts = []
    for directory in cluster.directory.glob("n?/shard-*"):
        shutil.rmtree(cluster.directory / "salvaged", ignore_errors=True)
        output = run_pinkv(
            "salvage", "--output-dir", cluster.directory / "salvaged", directory, check=False
        ).stdout
        key_counts += map(int, re.findall(r"Salvaged (\d+) keys", output))
    return max(key_counts)


def check_promise(is_control):
    with Cluster(3, 2) as cluster:
        write_keys(cluster, KEYS, "saved")
        time.sleep(1)
        if not is_control:
            cluster.stop_process("n3")
        cluster.run_admin_command("migrate", "--slots", "0-999", "--to-shard", 1, "--wait")
        time.sleep(1)
        for name in cluster.list_running_nodes():
            cluster.stop_process(name)
        for name in ("n1", "n2"):
            shutil.rmtree(cluster.directory / name)
        count_before = count_salvageable_keys(cluster)
        for name in ("n3", "n4", "n5"):
            cluster.start_node(name)
            cluster.wait_until_registered(name)
        time.sleep(2)
        for shard_id in (0, 1):
            print(
                cluster.run_admin_command(
                    "recover-shard", shard_id, "--from-node", "n3", "--accept-data-loss", "--wait"
                ).stdout
            )
        cluster.wait_until_healthy()
        missing_count = count_mismatches(cluster, KEYS, b"saved")
        for name in cluster.list_running_nodes():
            cluster.stop_process(name)
        count_after = count_salvageable_keys(cluster)
        return missing_count > 0 and count_after < len(KEYS), (
            f"{missing_count} of {len(KEYS)} keys are absent; salvage found {count_before} before "
            f"the recovery and {count_after} after it"
        )


if __name__ == "__main__":
    run_check(check_promise)
