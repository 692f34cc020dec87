"""With etcd authentication, the loss of one zone starts a retry storm that prevents failovers.

Promises: O31 (with a zone down, shards serve with two copies), K2 (a failover takes a second).
Trigger: 240 shards on 24 nodes with `threads` = 32, in three zones. Each zone has one etcd member
with two cores and the default bcrypt cost. The tokens of the idle event loops have expired (the
script sets --auth-token-ttl to 15 s; --default-ttl waits for the default of 300 s). One zone fails.
Expected: every shard serves again within seconds; the script allows 45 s.
Actual: each event loop authenticates by itself, abandons the request after 2 s and repeats it,
while etcd still computes the abandoned hashes. etcd stays saturated and shards have no primary.
--restart-all kills and restarts every node instead, while all etcd members keep running.
--control leaves etcd's authentication disabled.
"""

import os
import sys
import time
from pathlib import Path

from contracts_cluster import run_scenario
from verdict import IS_CONTROL

SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 240))
NODE_COUNT = int(os.environ.get("NODE_COUNT", 24))
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 45))
TOKEN_TTL_SECONDS = 300 if "--default-ttl" in sys.argv else 15


def get_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_zone_failure(cluster):
    cluster.thread_count = int(os.environ.get("THREAD_COUNT", 32))
    cluster.etcd_core_count = int(os.environ.get("ETCD_CORE_COUNT", 2))
    cluster.segment_size = "256KiB"
    cluster.memory_limit = "1GiB"
    cluster.etcd_flags = ["--auth-token-ttl", TOKEN_TTL_SECONDS]
    cluster.start_etcd()
    cluster.create_etcd_users()
    cluster.start_nodes(SHARD_COUNT, NODE_COUNT)
    if not IS_CONTROL:
        cluster.enable_etcd_authentication()
    time.sleep(TOKEN_TTL_SECONDS + 5)
    cluster.wait_until_healthy()
    if "--restart-all" in sys.argv:
        zone_index = None
        for index in cluster.node_indexes:
            cluster.processes[f"n{index}"].kill()
        for index in cluster.node_indexes:
            cluster.kill_process(f"n{index}")
            cluster.start_node(index)
    else:
        # The zone of a follower, so that etcd itself needs no election.
        zone_index = cluster.get_etcd_leader_index() % 3 + 1
        for name in [f"e{zone_index}", *(f"n{i}" for i in range(zone_index, NODE_COUNT + 1, 3))]:
            cluster.processes[name].kill()
    members = [cluster.processes[f"e{i}"] for i in (1, 2, 3) if i != zone_index]
    fault_time, initial_cpu_seconds = time.monotonic(), sum(map(get_cpu_seconds, members))
    while True:
        time.sleep(3)
        status = cluster.get_status()
        unavailable_count = SHARD_COUNT - sum(
            shard["serving"] for shard in status.get("shards", [])
        )
        elapsed = time.monotonic() - fault_time
        core_count = (sum(map(get_cpu_seconds, members)) - initial_cpu_seconds) / elapsed
        evidence = (
            f"{elapsed:.0f} s after the fault, {unavailable_count} of {SHARD_COUNT} shards "
            f"do not serve; the {len(members)} etcd members used {core_count:.1f} cores; "
            f"etcd_reachable={status.get('etcd_reachable')}"
        )
        print(evidence)
        if unavailable_count == 0 or elapsed > OBSERVATION_SECONDS:
            return unavailable_count > 0, evidence


run_scenario(check_zone_failure)
