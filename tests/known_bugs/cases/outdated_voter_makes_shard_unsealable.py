"""A lagging voter discards its own vote during an election, after which the shard can never seal.

Promises (O32, G2): if a missing machine returns with its disk, the shard recovers without
`recover-shard --accept-data-loss`; the destruction of one machine is survived.

Trigger: replica n3 is paused for under 3 s, so it stays a voter, while more than `lease-cap` of log
is written. The primary n1 is destroyed. n3 resumes with its disk and memory intact, needs a full
sync, and is paused for 3 s during it.

Expected: n2, which has every write, syncs n3 and serves.
Actual: n2 seals with n3, but n3 refuses its log and after 6 s replaces its copy, which counts as a
lost disk. The second pause ends n2's election, and every later one reports `cannot seal`.

--control omits the first pause.
"""

import os
import signal
import time
from contextlib import suppress

from cluster_support import Cluster, log_event, run_main, try_command, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL


def run_scenario():
    flags = [
        "--memory",
        "256MiB",
        "--segment-size",
        "1MiB",
        "--lease-cap",
        "4MiB",
        "--repair-delay",
        "20s",
        "--max-transfer-rate",
        "5MB",
    ]
    with Cluster(11800, node_flags=flags) as cluster:
        cluster.start_all()
        cluster.start_node("n4")
        cluster.move_primary("n1")
        copies = cluster.get_copies()
        connection = Connection(copies["n1"]["address"])
        connection.execute_command("SET", "key", "value")
        for index in range(300):
            connection.execute_pipeline(
                [("SET", f"key{index}", os.urandom(100_000)), ("WAIT", 2, 1000)]
            )
        if not IS_CONTROL:
            cluster.send_signal("n3", signal.SIGSTOP)
        pause_time, value, write_count = time.monotonic(), os.urandom(100_000), 0
        while time.monotonic() - pause_time < 2.5 and write_count < 600:
            connection.execute_pipeline([("SET", "filler", value)] * 10)
            write_count += 10
        cluster.kill_process("n1")
        cluster.send_signal("n3", signal.SIGCONT)
        log_event(
            f"n1 destroyed after {write_count / 10} MB in {time.monotonic() - pause_time:.1f} s"
        )
        if not IS_CONTROL:
            with suppress(TimeoutError):
                wait_until(
                    lambda: "needs a full sync" in cluster.read_log("n3"), "n3 starts its sync", 20
                )
        time.sleep(1)
        cluster.send_signal("n3", signal.SIGSTOP)
        time.sleep(3)
        cluster.send_signal("n3", signal.SIGCONT)
        start_time = time.monotonic()
        while (reply := try_command(copies["n2"]["address"], "GET", "key", timeout=10)) != b"value":
            if time.monotonic() - start_time > 70:
                print(cluster.run_admin_command("status").stdout)
                print(*cluster.read_log("n2").splitlines()[-12:], sep="\n")
                return (
                    True,
                    f"after 70 s GET returns {reply!r}; n2: {cluster.get_copies()['n2']['detail']}",
                )
            time.sleep(0.2)
        return False, f"the shard served after {time.monotonic() - start_time:.1f} s"


run_main(run_scenario)
