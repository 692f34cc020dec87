"""`recover-etcd` makes a stale learner a voter; it is elected, and the last copy with the writes is
deleted.

Promises (O34, O32, D7): with one missing voter no acknowledged write is lost; a shard whose
reachable copies may lack a write cannot seal; a damaged copy stays until the shard is provably
whole.
Trigger: one replica is a stale learner. The primary's disk and etcd are lost. The other voter has
one flipped bit in a file's footer, which its node finds when it starts in step 5 of the runbook.
Expected: the keys are served, or the shard cannot seal and the damaged copy stays for
`recover-shard`.
Actual: no --accept-data-loss is needed, the cluster is healthy, the keys are absent and the damaged
copy is deleted.
With --control etcd keeps its data, so `recover-etcd` does not run.
"""

import shutil
import time

from operator_cluster import Cluster, run_check
from recovery_steps import (
    count_mismatches,
    flip_footer_bit,
    recover_etcd,
    wait_for_voters,
    write_keys,
)

KEYS = [f"cart:{index}" for index in range(200)]


def check_promise(is_control):
    with Cluster(3, 1, ["--checkpoint-interval", "1s"]) as cluster:
        [primary] = cluster.list_nodes_with_role(0, "primary")
        voter, learner = cluster.list_nodes_with_role(0, "replica")
        cluster.stop_process(learner)
        write_keys(cluster, KEYS, "saved")
        wait_for_voters(cluster, 0, [primary, voter])
        cluster.stop_process(primary)
        cluster.stop_process(voter)
        flip_footer_bit(max(cluster.directory.glob(f"{voter}/shard-0-*/*.values")))
        if is_control:
            shutil.rmtree(cluster.directory / primary)
        elif (result := recover_etcd(cluster, [primary], check=False)).returncode != 0:
            assert "--accept-data-loss" in result.stderr, result.stderr
            return False, f"refused: {result.stderr.strip()}"
        for name in cluster.executables:
            cluster.start_node(name)
        time.sleep(15)
        was_serving = cluster.get_shard(0)["serving"]
        damaged_count = len(list(cluster.directory.glob(f"{voter}/*.damaged")))
        if not was_serving:
            cluster.run_admin_command(
                "recover-shard", 0, "--from-node", voter, "--accept-data-loss", "--wait"
            )
        missing_count = count_mismatches(cluster, KEYS, b"saved")
        return missing_count > 0, (
            f"served without --accept-data-loss: {was_serving}; damaged copies kept: "
            f"{damaged_count}; "
            f"{missing_count} of {len(KEYS)} keys are absent"
        )


if __name__ == "__main__":
    run_check(check_promise)
