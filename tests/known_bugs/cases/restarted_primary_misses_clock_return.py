"""After an accepted jump of all clocks, one copy restarts and becomes primary. When the other two
clocks return, it acknowledges SET PXAT and stores nothing (bug 16). --control omits the restart.
"""

import sys
import tempfile
import time

from clock_cluster import Cluster, Connection
from clock_steps import get_node_index, pause_node, run_on_primary
from verdict import exit_with_verdict


def check_promise():
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(directory, 21000, fake_time=True) as cluster,
    ):
        for index in cluster.indexes:
            cluster.set_clock_offset(index, 6)
        time.sleep(7)
        primary = get_node_index(cluster.get_copies(0)[0])
        if "--control" not in sys.argv:
            cluster.stop_node(primary)
            cluster.start_node(primary)
            for _attempt in range(8):
                time.sleep(1)
                cluster.wait_until_healthy()
                current = get_node_index(cluster.get_copies(0)[0])
                if current == primary:
                    break
                pause_node(cluster, current, 2.5)
            else:
                return 2, "the output above has the evidence"
        run_on_primary(cluster, "SET", "ready", 1, "EX", 100)
        connection = Connection(cluster.get_copies(0)[0])
        for index in set(cluster.indexes) - {primary}:
            cluster.set_clock_offset(index, 0)
        end_time, lost_count, write_count = time.monotonic() + 0.5, 0, 0
        while time.monotonic() < end_time:
            write_count += 1
            key, deadline = f"key{write_count}", time.time() + 4
            if connection.run_command("SET", key, 1, "PXAT", int(deadline * 1000)) == b"OK":
                lost_count += (
                    connection.run_command("GET", key) is None and time.time() < deadline - 2
                )
        print(f"{lost_count} of {write_count} writes were acknowledged and missing")
        return int(lost_count > 0), "the output above has the evidence"


exit_with_verdict(check_promise)
