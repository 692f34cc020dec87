"""One `disk-full` node blocks every copy move of `rebalance`, which is its documented remedy.

Promise (O15; docs/runbooks.md, "`status` says `disk-low` or `disk-full`: ... add nodes and
`rebalance`"): rebalance brings the nodes' copy counts within one.

Trigger, one fault: the disk of n3 is filled up to its reserve, so its replicas are demoted. The
operator adds n4 and runs `rebalance`.

Expected: n4 receives copies, among them one of n3.
Actual: no copy move starts, not even from the healthy nodes, and the operation stays `running`.

--control does not fill the disk. Needs root, for the loop mount.
"""

import os
import time

from cluster_support import Cluster, run_command, run_main, try_command, wait_until
from verdict import IS_CONTROL

TIMEOUT_SECONDS = 60


def write_to_all_shards(cluster):
    for index in range(16):
        try_command(cluster.get_seeds()[0], "SET", f"key{index}", "value")


def run_scenario():
    with Cluster(11300, node_flags=["--segment-size", "8MiB", "--repair-delay", "10s"]) as cluster:
        cluster.mount_loop_device("n3", "400M")
        cluster.start_all(node_count=3, shard_count=4)
        write_to_all_shards(cluster)
        if not IS_CONTROL:
            statistics = os.statvfs(cluster.directory / "n3")
            filler_bytes = statistics.f_bavail * statistics.f_frsize - (24 << 20)
            run_command("fallocate", "-l", filler_bytes, cluster.directory / "n3" / "filler")
            wait_until(
                lambda: (
                    write_to_all_shards(cluster)
                    or all(
                        cluster.get_copies(shard)["n3"]["role"] == "learner" for shard in range(4)
                    )
                ),
                "n3 is demoted",
            )
        cluster.start_node("n4")
        wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, "n4 is registered")
        time.sleep(2)
        print(cluster.run_admin_command("rebalance", "--dry-run").stdout)
        cluster.run_admin_command("rebalance").check_returncode()
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < TIMEOUT_SECONDS:
            time.sleep(0.5)
            [operation] = (
                entry
                for entry in cluster.get_status()["operations"]
                if entry["type"] == "rebalance"
            )
            if operation["state"] == "succeeded":
                return False, f"rebalance succeeded after {elapsed_seconds:.1f} s"
        print(cluster.run_admin_command("status").stdout)
        copy_count = sum("n4" in shard["placement"] for shard in cluster.get_status()["shards"])
        return True, (
            f"after {elapsed_seconds:.0f} s rebalance is {operation['state']} with the detail "
            f"{operation['detail']!r}, and n4 has {copy_count} copies"
        )


run_main(run_scenario)
