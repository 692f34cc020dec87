"""A migration and the repair syncs wait for each other, so two shards never serve again.

Promise: B10, L1 (a lease without progress expires after 60 s), O19, O27; a hang. One disk is lost
(A2).
Trigger: n3 was down for longer than its log leases lasted. A migration copies files from n1 when
the disk of n2 is lost. n3 restarts with its disk, and n2 with an empty one. `lease-cap` admits
one transfer at a time. `--control` omits the migration.
Expected: the copies are synced from n1, and both shards serve again.
Actual: the migration waits for the lost voter on n2 and renews its lease, which pins 0 bytes.
All syncs are queued behind that lease, and the lost copy remains a voter until a sync finishes.
"""

import itertools
import os
import shutil
import time

from cluster_support import Cluster, log_event, run_main, wait_until
from harness.resp import compute_slot
from sole_voter_cluster import (
    SMALL_LOG_FLAGS,
    get_copy_address,
    measure_time_until_writable,
    write_keys,
)
from verdict import IS_CONTROL

RECOVERY_TIMEOUT = int(os.environ.get("RECOVERY_TIMEOUT", 100))


def find_hash_tag(shard):
    return next(
        f"{{{index}}}"
        for index in itertools.count()
        if compute_slot(f"{{{index}}}") // 8192 == shard
    )


def list_unfinished_operations(cluster):
    return [
        (operation["type"], operation["state"], operation["bytes_done"], operation["detail"])
        for operation in cluster.get_status("n1")["operations"]
        if operation["state"] in ("running", "queued")
    ]


def run_test():
    with Cluster(10400, [*SMALL_LOG_FLAGS, "--max-transfer-rate", "4MiB"]) as cluster:
        cluster.start_all(shard_count=2)
        for _ in range(2):
            cluster.move_primary("n1", shard=0)
            cluster.move_primary("n2", shard=1)
        addresses = [get_copy_address(cluster, "n1", 0), get_copy_address(cluster, "n2", 1)]
        hash_tags = [find_hash_tag(0), find_hash_tag(1)]
        cluster.kill_process("n3")
        time.sleep(4)
        for _ in range(8):  # Overwrites make files obsolete, and revoke the log leases of n3.
            for address, hash_tag in zip(addresses, hash_tags, strict=False):
                write_keys(address, hash_tag, 6000)

        if not IS_CONTROL:
            cluster.run_admin_command(
                "migrate", "--slots", compute_slot(hash_tags[1]), "--to-shard", 0
            ).check_returncode()
            wait_until(
                lambda: 'of "n1" pins' in cluster.read_log("n1"),
                "the migration has a lease on n1",
                20,
                0.01,
            )
        cluster.kill_process("n2")
        shutil.rmtree(cluster.directory / "n2")
        cluster.start_node("n3")
        cluster.start_node("n2")
        log_event("n2 and n3 are running again")

        elapsed, reply = measure_time_until_writable(addresses[0], RECOVERY_TIMEOUT, hash_tags[0])
        print(cluster.run_admin_command("status").stdout)
        if elapsed is not None:
            return False, f"shard 0 served again after {elapsed:.1f} s"
        operations = list_unfinished_operations(cluster)
        for operation in cluster.get_status()["operations"]:
            if operation["type"] == "migration":
                cluster.run_admin_command("cancel", operation["id"])
        elapsed, _ = measure_time_until_writable(addresses[0], 25, hash_tags[0])
        return True, (
            f"no write for {RECOVERY_TIMEOUT} s with all nodes running; SET: {reply}; "
            f"{operations}; "
            f"seconds from `cancel` of the migration to the next write: {elapsed}"
        )


run_main(run_test)
