"""The source of a running sync is removed and deleted while the sync holds a lease on it.

Promises (B4, B7, B8, G9): a file under a lease is never deleted; a lease ends only by expiry or by
a revocation for the cap.

Trigger, without any fault: both replicas of a shard are replaced at the same time, and one of the
two new nodes syncs more slowly than the other.

Expected: the slower sync keeps its source, and finishes in its first attempt.
Actual: when the faster node is promoted, the primary removes the first unplaced member, although
it is the slower sync's source. That copy is closed and deleted, and the attempt fails. The retry
reuses only the files that its next source happens to share.

The source is chosen by random copy id, so the script starts clusters until it is the first member.
--control runs the two replacements one after the other.
"""

import os
import time

from cluster_support import Cluster, log_event, run_main, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL


def observe_replacements(cluster, replicas):
    with Connection(cluster.get_copies()["n1"]["address"]) as connection:
        for first_index in range(0, 12_000, 100):
            connection.execute_pipeline(
                ("SET", f"key{first_index + offset}", os.urandom(4000)) for offset in range(100)
            )
    cluster.start_node("n4", "--max-transfer-rate", "3MB")
    cluster.start_node("n5", "--max-transfer-rate", "6MB")
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 5, "n4 and n5 are registered")
    time.sleep(1)
    cluster.run_admin_command(
        "replace-node", replicas[1], "n5", *["--wait"] * IS_CONTROL
    ).check_returncode()
    cluster.run_admin_command("replace-node", replicas[0], "n4").check_returncode()
    previous = None
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        time.sleep(0.2)
        status = cluster.get_status("n1")
        for sync in status["operations"]:
            if sync["type"] != "sync" or sync["target_node"] != "n4":
                continue
            if sync["state"] == "succeeded":
                return False, f"the sync to n4 succeeded in attempt {sync['attempt']}"
            if previous and previous["bytes_done"] > 0 and sync["attempt"] > previous["attempt"]:
                source = previous["source_node"]
                time.sleep(3)
                print(*cluster.read_log(source).splitlines()[-8:], sep="\n")
                errors = [line for line in cluster.read_log("n4").splitlines() if "attempt" in line]
                remaining = [
                    path.name for path in (cluster.directory / source / "data").glob("shard-*")
                ]
                revoked_count = sum(node["leases_revoked"] for node in status["nodes"])
                if remaining or revoked_count:
                    raise RuntimeError(f"the attempt failed for another reason: {errors}")
                return True, (
                    f"the source {source} was deleted with 0 leases revoked, when n4 had "
                    f"{previous['bytes_done']} of {previous['bytes_total']} bytes: {errors[0]}"
                )
            previous = sync
    raise TimeoutError("the sync to n4 did not end within 90 s")


def run_scenario():
    for _ in range(20):
        with Cluster(
            11700,
            node_flags=[
                "--memory",
                "256MiB",
                "--segment-size",
                "16MiB",
                "--checkpoint-interval",
                "1s",
            ],
        ) as cluster:
            cluster.start_all()
            cluster.move_primary("n1")
            copies = cluster.get_copies()
            replicas = [node for node in copies if node != "n1"]
            if int(copies[replicas[0]]["id"], 16) < int(copies[replicas[1]]["id"], 16):
                return observe_replacements(cluster, replicas)
            log_event("the first member would not be the source; starting another cluster")
    raise RuntimeError("no cluster had the required order of copy ids")


run_main(run_scenario)
