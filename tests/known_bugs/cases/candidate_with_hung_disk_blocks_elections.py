"""A candidate whose disk hangs never ends its election, and vetoes every other one.

Promises (K2, G14, A7): a frozen primary fails over within a second; a shard serves with two
working copies that reach each other and etcd.

Trigger: under write load, the file system of replica n2 stops completing writes (fsfreeze on a
private loop mount). Before n2 is demoted, the primary n1 is paused for 1 s.

Expected: n1 and n3 are both healthy after that second, and one of them serves.
Actual: n2 reserves an epoch, seals both, and waits in FetchLog for its own disk without a timeout.
The shard has no primary until that disk recovers or n2 is killed.

--control omits the disk hang. Needs root, for the loop mount.
"""

import os
import signal
import time

from cluster_support import Cluster, log_event, run_main, try_command
from harness.resp import Connection
from verdict import IS_CONTROL

OUTAGE_LIMIT_SECONDS = 45


def write_values(address, count):
    value = os.urandom(256 << 10)
    with Connection(address, 10) as connection:
        for first_index in range(0, count, 8):
            connection.execute_pipeline(
                ("SET", f"key{first_index + offset}", value) for offset in range(8)
            )


def run_scenario():
    with Cluster(11100, node_flags=["--memory", "256MiB", "--repair-delay", "20s"]) as cluster:
        cluster.mount_loop_device("n2")
        cluster.start_all()
        for attempt in range(4):
            cluster.move_primary("n1")
            copies = cluster.get_copies()
            write_values(copies["n1"]["address"], 160)
            if not IS_CONTROL:
                cluster.freeze_disk("n2")
            freeze_time = time.monotonic()
            write_values(copies["n1"]["address"], 96)
            time.sleep(0.6)
            log_event(f"pausing n1, {time.monotonic() - freeze_time:.1f} s after the disk hang")
            cluster.send_signal("n1", signal.SIGSTOP)
            time.sleep(1)
            cluster.send_signal("n1", signal.SIGCONT)
            start_time = time.monotonic()
            while (
                reply := try_command(copies["n3"]["address"], "SET", "probe", 1, timeout=10)
            ) != "OK":
                if time.monotonic() - start_time > OUTAGE_LIMIT_SECONDS:
                    break
                time.sleep(0.1)
            outage_seconds = time.monotonic() - start_time
            log_event(f"attempt {attempt}: SET returned {reply!r} after {outage_seconds:.1f} s")
            if reply != "OK":
                print(cluster.run_admin_command("status").stdout)
                details = {node: copy["detail"] for node, copy in cluster.get_copies().items()}
                return (
                    True,
                    f"no primary {outage_seconds:.0f} s after n1 resumed: {reply}; {details}",
                )
            cluster.thaw_disk("n2")
            cluster.wait_until_healthy()
        return False, "the shard served again after each of 4 attempts"


run_main(run_scenario)
