"""One silent name server out of two prevents every failover.

Promises: K2 (a failover takes a second), O31 (with a zone down, shards serve with two copies).
Trigger: `etcd` lists host names, as in the manual. /etc/resolv.conf has two name servers and
default options. The primary's machine (or zone), which also runs the first name server, fails.
The second name server answers every query, so each getaddrinfo succeeds after glibc's 5 s timeout.
Expected: a replica takes over; the script allows 30 s.
Actual: no write is acknowledged until the first name server returns.
--advertise-names uses host names in `advertise` instead, and addresses in `etcd`.
--sigterm stops the primary's node with SIGTERM instead of SIGKILL.
--control leaves both name servers running.
"""

import signal
import socket
import sys
import time

from contracts_cluster import run_scenario, start_counter_writers, start_name_servers
from verdict import IS_CONTROL

OBSERVATION_SECONDS = 40
# A node discards its idle connections to etcd after 30 s.
IDLE_SECONDS = 45


def check_failover(cluster):
    records = {f"e{i}.pinkv.test": f"127.1.{i}.1" for i in (1, 2, 3)}
    records |= {f"n{i}.pinkv.test": f"127.0.{i}.1" for i in (1, 2, 3)}
    name_servers = start_name_servers(cluster.directory, records)
    if "--advertise-names" in sys.argv:
        cluster.advertise_format = "n{}.pinkv.test"
    else:
        cluster.etcd_host_format = "e{}.pinkv.test"
    cluster.start_etcd()
    cluster.start_nodes(shard_count=3)
    writers = start_counter_writers(cluster, 3, host_addresses=records)
    time.sleep(IDLE_SECONDS)
    primary_name = f"n{cluster.get_primary_index()}"
    name_servers[0].is_down = not IS_CONTROL
    fault_time = time.monotonic()
    cluster.send_signal(primary_name, signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL)
    lookup_start_time = time.monotonic()
    socket.getaddrinfo("e2.pinkv.test", None)
    lookup_seconds = time.monotonic() - lookup_start_time
    time.sleep(fault_time + OBSERVATION_SECONDS - time.monotonic())
    gaps = [round(writer.get_longest_gap(fault_time), 1) for writer in writers]
    print(cluster.run_admin_command("status").stdout)
    return max(gaps) > OBSERVATION_SECONDS - 10, (
        f"getaddrinfo succeeds in {lookup_seconds:.1f} s; longest time without an acknowledged "
        f"write per shard in the {OBSERVATION_SECONDS} s after {primary_name} stopped: {gaps} s"
    )


run_scenario(check_failover)
