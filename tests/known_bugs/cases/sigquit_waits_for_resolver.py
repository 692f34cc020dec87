"""During a DNS outage, SIGQUIT does not end the node until its lookups have timed out.

Promise: O9 (SIGQUIT exits at once).
Trigger: `etcd` lists host names, and both name servers are silent.
Expected: the process exits within 5 s.
Actual: the destructor of the resolver pool joins threads that are in getaddrinfo, for about 20 s.
--control leaves the name servers running.
"""

import signal
import time

from contracts_cluster import run_scenario, start_name_servers
from verdict import IS_CONTROL


def check_exit_time(cluster):
    records = {f"e{i}.pinkv.test": f"127.1.{i}.1" for i in (1, 2, 3)}
    for name_server in start_name_servers(cluster.directory, records):
        name_server.is_down = not IS_CONTROL
    cluster.etcd_host_format = "e{}.pinkv.test"
    cluster.start_node(1)
    time.sleep(4)
    start_time = time.monotonic()
    cluster.send_signal("n1", signal.SIGQUIT)
    cluster.processes["n1"].wait(120)
    elapsed = time.monotonic() - start_time
    return elapsed > 5, f"the node exited {elapsed:.1f} s after SIGQUIT"


run_scenario(check_exit_time)
