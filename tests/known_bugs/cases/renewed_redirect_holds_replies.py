"""Promise: a planned failover delays a request by at most 50 ms.

Trigger: a client without a library name is redirected by a replica, which a planned failover
promotes within 5 s. Expected: its next request there is answered at once. Actual: the copy repeats
the redirect, and holds it for 250 ms. In the control, the connection has had no redirect.
"""

import time

from harness.resp import Connection
from multi_host_cluster import MultiHostCluster, run_script

ATTEMPT_COUNT = 3


def measure_delay(cluster, is_control):
    cluster.wait_until_healthy()
    primary = cluster.get_primary(0)
    with Connection(primary["address"]) as connection:
        cluster.run_admin_command("failover", "--shard", 0, "--wait")
        connection.execute_pipeline([("PING",) if is_control else ("INCR", "key")])
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", primary["node"], "--wait")
        start_time = time.monotonic()
        connection.execute_pipeline([("INCR", "key")])
        return time.monotonic() - start_time


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        delay = min(measure_delay(cluster, arguments.control) for _ in range(ATTEMPT_COUNT))
    return delay > 0.2, f"the fastest of {ATTEMPT_COUNT} replies took {1000 * delay:.0f} ms"


run_script(check_promise)
