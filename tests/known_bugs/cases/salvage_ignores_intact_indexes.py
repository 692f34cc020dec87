"""One flipped bit in a file's footer makes `recover-shard` and `salvage` ignore that file's intact
indexes and blocks.

Promises (D12, D13): from a damaged copy, everything readable is kept.
Trigger: one bit flips in the constant that ends the newest value segment of the shard's last copy
(with --range-run: the newest range run). The directory, its checksum and all sections are intact.
Expected: the acknowledged state.
Actual: deleted keys return, and keys whose TTL was removed expire. With --range-run a whole
leaderboard is absent.
With --control no bit flips.
"""

import shutil
import sys
import time

from harness import wait_until
from operator_cluster import Cluster, run_check
from recovery_steps import count_mismatches, flip_footer_bit, write_keys

DELETED_KEYS = [f"session:{index}" for index in range(200)]
PERSISTED_KEYS = [f"cart:{index}" for index in range(200)]
MEMBER_COUNT = 5000


def check_promise(is_control):
    with Cluster(4, 1, ["--checkpoint-interval", "1h"]) as cluster:
        client = cluster.create_client()
        write_keys(cluster, DELETED_KEYS, "deleted")
        write_keys(
            cluster, [f"product:{index}" for index in range(2000)], "x" * 500
        )  # Prevents a compaction.
        client.execute_command(
            "ZADD",
            "leaderboard",
            *(field for index in range(MEMBER_COUNT) for field in (index, f"shopper:{index}")),
        )
        deadline = int(time.time()) + 12
        for key in PERSISTED_KEYS:
            client.execute_command("SET", key, "saved", "EXAT", deadline)
        cluster.run_admin_command("verify")  # Takes a checkpoint on every copy.
        for deleted_key, persisted_key in zip(DELETED_KEYS, PERSISTED_KEYS, strict=False):
            assert (
                client.execute_command("DEL", deleted_key)
                == client.execute_command("PERSIST", persisted_key)
                == 1
            )
        cluster.run_admin_command("verify")
        survivor, *destroyed_nodes = cluster.get_shard(0)["placement"]
        for name in (survivor, *destroyed_nodes):
            cluster.stop_process(name)
        for name in destroyed_nodes:
            shutil.rmtree(cluster.directory / name)
        if not is_control:
            extension = "range" if "--range-run" in sys.argv else "values"
            flip_footer_bit(max(cluster.directory.glob(f"{survivor}/shard-0-*/*.{extension}")))
        cluster.start_node(survivor)
        wait_until(
            lambda: (
                "restarts from" in cluster.run_admin_command("recover-shard", 0, check=False).stderr
            ),
            "recover-shard names a copy",
            30,
            0.5,
        )
        cluster.run_admin_command(
            "recover-shard", 0, "--from-node", survivor, "--accept-data-loss", "--wait"
        )
        time.sleep(max(0, deadline + 1 - time.time()))
        print(
            *(
                line[-160:]
                for line in cluster.read_log(survivor).splitlines()
                if "slot" in line or "losses" in line
            ),
            sep="\n",
        )
        revived_count = count_mismatches(cluster, DELETED_KEYS, None)
        expired_count = count_mismatches(cluster, PERSISTED_KEYS, b"saved")
        member_count = cluster.create_client().execute_command("ZCARD", "leaderboard")
        return (revived_count, expired_count, member_count) != (0, 0, MEMBER_COUNT), (
            f"{revived_count} deleted keys exist; {expired_count} persistent keys are absent; "
            f"ZCARD is {member_count} of {MEMBER_COUNT}"
        )


if __name__ == "__main__":
    run_check(check_promise)
