"""One `pinkv verify` prevents every later full sync, so the shard never serves again.

Promise: B10, O13, O19, O27, O8 (`checkpoint-interval`); a hang. At most one disk is lost (A2).
Trigger: n3 was down for longer than its log lease lasted. The machine of n2 is then destroyed,
and `pinkv verify` starts before the primary n1 has closed its connection to n2. n3 restarts with
its disk, and n2 with an empty one. `--control` omits `pinkv verify`.
Expected: both copies are synced from n1, and the shard serves again.
Actual: both syncs stay at 0 bytes without an error, also after `pinkv verify` has ended.
"""

import os
import shutil
import signal
import time

from cluster_support import PINKV, Cluster, log_event, run_main
from sole_voter_cluster import (
    SMALL_LOG_FLAGS,
    get_copy_address,
    make_copy_outdated,
    measure_time_until_writable,
    write_keys,
)
from verdict import IS_CONTROL

RECOVERY_TIMEOUT = int(os.environ.get("RECOVERY_TIMEOUT", 60))


def run_test():
    with Cluster(10000, SMALL_LOG_FLAGS) as cluster:
        cluster.start_all()
        cluster.move_primary("n1")
        address = get_copy_address(cluster, "n1")
        write_keys(address, "key", 2000)
        make_copy_outdated(cluster, "n3", address)
        time.sleep(2)
        write_keys(address, "recent", 10)

        cluster.send_signal("n2", signal.SIGSTOP)  # A destroyed machine sends no TCP reset.
        if not IS_CONTROL:
            cluster.start_process("verify", [PINKV, "verify", "--seed", cluster.get_seeds()[0]])
        time.sleep(3)
        if not IS_CONTROL:
            cluster.kill_process("verify", signal.SIGTERM)
        cluster.kill_process("n2")
        shutil.rmtree(cluster.directory / "n2")
        cluster.start_node("n3")
        cluster.start_node("n2")
        log_event("n2 and n3 are running again")

        elapsed, reply = measure_time_until_writable(address, RECOVERY_TIMEOUT)
        print(cluster.run_admin_command("status").stdout)
        if elapsed is not None:
            return False, f"the shard served again after {elapsed:.1f} s"
        syncs = [
            (
                operation["target_node"],
                operation["state"],
                operation["bytes_done"],
                operation["detail"],
            )
            for operation in cluster.get_status()["operations"]
            if operation["type"] == "sync"
        ]
        return (
            True,
            f"no write for {RECOVERY_TIMEOUT} s with all nodes running; SET: {reply}; syncs: "
            f"{syncs}",
        )


run_main(run_test)
