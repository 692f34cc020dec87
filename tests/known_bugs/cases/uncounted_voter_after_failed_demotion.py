"""A voter stays uncounted for as long as etcd fails the write that should have demoted it.

Promise (G14): a shard serves while its primary and one other voter reach each other, even without
etcd.

Trigger: etcd exceeds its quota (alarm NOSPACE: reads succeed, writes fail). Replica n2 is paused
for 5 s, resumes, and catches up; it is a voter throughout. Later replica n3 is killed.

Expected: the primary n1 and the voter n2 keep serving.
Actual: every request gets CLUSTERDOWN until etcd accepts writes again.

--control omits the pause of n2.
"""

import signal
import time

from cluster_support import Cluster, log_event, run_main, try_command, wait_until
from verdict import IS_CONTROL


def run_scenario():
    with Cluster(11000, etcd_flags=["--quota-backend-bytes", 4 << 20]) as cluster:
        cluster.start_all()
        cluster.move_primary("n1")
        primary = cluster.get_copies()["n1"]["address"]
        wait_until(
            lambda: cluster.run_etcdctl("put", "/filler", input="x" * 500_000).returncode != 0,
            "etcd exceeds its quota",
        )
        log_event(cluster.run_etcdctl("alarm", "list").stdout.strip())
        if not IS_CONTROL:
            cluster.send_signal("n2", signal.SIGSTOP)
        for index in range(50):
            assert try_command(primary, "SET", "key", index, timeout=10) == "OK"
            time.sleep(0.1)
        cluster.send_signal("n2", signal.SIGCONT)
        wait_until(lambda: cluster.get_copies()["n2"]["caught_up"], "n2 has caught up")
        time.sleep(5)
        cluster.kill_process("n3")
        start_time = time.monotonic()
        while (reply := try_command(primary, "SET", "key", "new", timeout=10)) != "OK":
            if time.monotonic() - start_time > 20:
                break
        elapsed_seconds = time.monotonic() - start_time
        copies = cluster.get_copies()
        print(cluster.run_admin_command("status").stdout)
        if copies["n2"]["role"] != "replica" or copies["n1"]["role"] != "primary":
            raise RuntimeError(f"unexpected roles: {copies}")
        return reply != "OK", (
            f"SET returned {reply!r} {elapsed_seconds:.1f} s after n3 was killed; n2 is a voter "
            f"with "
            f"caught_up={copies['n2']['caught_up']}; the primary's detail is "
            f"{copies['n1']['detail']!r}"
        )


run_main(run_scenario)
