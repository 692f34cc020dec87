"""All wall clocks jump by 90 days for 5 s. With one node down, the two others pause for 0.8 s, one
after the other, and a 30-day key is deleted. --control pauses only the first.
"""

import sys
import tempfile
import time

from clock_cluster import Cluster
from clock_steps import get_node_index, pause_node, run_on_primary
from verdict import exit_with_verdict


def check_promise():
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(directory, 21000, fake_time=True) as cluster,
    ):
        primary, replica, stopped = map(get_node_index, cluster.get_copies(0))
        run_on_primary(cluster, "SET", "cart", 1, "EX", 30 * 86400)
        cluster.stop_node(stopped)
        time.sleep(2)
        for index in cluster.indexes:
            cluster.set_clock_offset(index, 90 * 86400)
        for index in (primary,) if "--control" in sys.argv else (primary, replica):
            time.sleep(1)
            pause_node(cluster, index, 0.8)
        time.sleep(1.5)
        for index in cluster.indexes:
            cluster.set_clock_offset(index, 0)
        reply = run_on_primary(cluster, "GET", "cart")
        print(
            f"GET returned {reply!r}; SET EX returned "
            f"{run_on_primary(cluster, 'SET', 'new', 1, 'EX', 9, timeout=3)!r}"
        )
        return int(reply is None), "the output above has the evidence"


exit_with_verdict(check_promise)
