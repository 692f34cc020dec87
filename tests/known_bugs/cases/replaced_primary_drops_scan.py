"""During replace-node, a SCAN on the old primary is never answered, nor is anything behind it.

Promise (K1): a planned failover answers every request, with its result or MOVED.

Trigger, without any fault: a client pipelines SCAN and INCR to the primary while its node is
replaced. DBSIZE, KEYS and RANDOMKEY behave like SCAN.

Expected: each request gets a reply.
Actual: once the old copy is no member, SCAN waits for a role that never comes. The copy closes
2 s later, so the client loses the connection and the INCR has an unknown outcome.

--control sends GET instead of SCAN.
"""

import time

from cluster_support import Cluster, run_main, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL


def run_scenario():
    with Cluster(11800, node_flags=["--segment-size", "2MiB"]) as cluster:
        cluster.start_all()
        cluster.start_node("n4")
        cluster.move_primary("n1")
        connection = Connection(cluster.get_copies()["n1"]["address"], 20)
        connection.execute_command("INCR", "counter")
        wait_until(
            lambda: cluster.run_admin_command("replace-node", "n1", "n4").returncode == 0,
            "replace-node starts",
        )
        wait_until(
            lambda: "n1" not in cluster.get_copies(node="n1"), "n1 is removed", interval=0.02
        )
        time.sleep(0.3)
        assert connection.execute_command("PING") == "PONG"
        start_time = time.monotonic()
        try:
            replies = connection.execute_pipeline(
                [("GET", "counter") if IS_CONTROL else ("SCAN", 0), ("INCR", "counter")]
            )
        except ConnectionError as error:
            return (
                True,
                f"no reply to SCAN and INCR: {error} after {time.monotonic() - start_time:.1f} s",
            )
        return False, f"the replies are {replies}"


run_main(run_scenario)
