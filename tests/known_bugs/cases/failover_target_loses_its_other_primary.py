"""After `pinkv failover`, the planner at once moves the target node's other primary away.

Promise (O17): the primaries on a failover's target node stay there for `primary-spread-delay`.

Trigger: an idle cluster has been unchanged for longer than `primary-spread-delay` (25 s here; any
cluster older than 10 min by default). The operator fails shard 0 over to a node with one primary.

Expected: that node keeps both primaries for 25 s.
Actual: its earlier primary is handed to another node within a second.

--control runs the failover before the cluster is that old.
"""

import time

from cluster_support import Cluster, run_main
from verdict import IS_CONTROL

SPREAD_DELAY_SECONDS = 25


def get_primaries(cluster):
    return {
        shard["id"]: copy["node"]
        for shard in cluster.get_status()["shards"]
        for copy in shard["copies"]
        if copy["role"] == "primary"
    }


def run_scenario():
    with Cluster(
        11600, node_flags=["--primary-spread-delay", f"{SPREAD_DELAY_SECONDS}s"]
    ) as cluster:
        cluster.start_all(node_count=3, shard_count=3)
        if not IS_CONTROL:
            time.sleep(SPREAD_DELAY_SECONDS + 3)
        initial_primaries = get_primaries(cluster)
        target = initial_primaries[1]
        if len(set(initial_primaries.values())) != 3:
            raise RuntimeError(f"the primaries are not spread: {initial_primaries}")
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", target).check_returncode()
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < SPREAD_DELAY_SECONDS / 2:
            primaries = get_primaries(cluster)
            if primaries[0] != target or primaries[1] != target:
                return True, (
                    f"{elapsed_seconds:.1f} s after the failover of shard 0 to {target}, the "
                    f"primaries changed from {initial_primaries} to {primaries}"
                )
            time.sleep(0.2)
        return False, f"{target} kept shards 0 and 1 for {elapsed_seconds:.0f} s"


run_main(run_scenario)
