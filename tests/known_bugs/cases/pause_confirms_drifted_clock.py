"""One node is down and one replica's clock drifts. A 0.8 s pause of the primary expires keys early.

etcd is on 127.0.0.1, so it has no vote. --control omits the pause.
"""

import sys
import tempfile
import time

from clock_cluster import Cluster
from clock_steps import drift_clock, get_node_index, pause_node, run_on_primary
from verdict import exit_with_verdict


def check_promise():
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(directory, 21000, fake_time="both") as cluster,
    ):
        primary, replica, stopped = map(get_node_index, cluster.get_copies(0))
        cluster.stop_node(stopped)
        time.sleep(2)
        deadline = time.monotonic() + 19
        if run_on_primary(cluster, "SET", "lock", "owner", "EX", 19) != b"OK":
            return 2, "the output above has the evidence"
        drift_clock(cluster, replica, 30)
        if "--control" not in sys.argv:
            pause_node(cluster, primary, 0.8)
        time.sleep(1.5)
        reply = run_on_primary(cluster, "GET", "lock", timeout=1.5)
        remaining_seconds = deadline - time.monotonic()
        print(f"GET returned {reply!r}, {remaining_seconds:.1f} s before the deadline")
        return 2 if remaining_seconds < 1.5 else int(
            reply is None
        ), "the output above has the evidence"


exit_with_verdict(check_promise)
