"""Two concurrent replacements put a shard's voters on two hosts, although three are available.

Promises (G4, B1): copies go to different hosts whenever there are three; a shard survives the crash
of any single machine.

Trigger: n1, n2 (primary) and n3 are on three hosts. n2 is replaced by n5 on its own host, as for a
new disk, and n3 by n6 on a fourth host, which syncs more slowly. Then the host of n2 crashes.

Expected: n5's promotion removes n2, the voters stay on three hosts, and the shard fails over.
Actual: n5's promotion removes n3. The voters are n1, n2 and n5 until n6 is ready, and after the
crash of that one host the shard reports `cannot seal`.

--control runs only the replacement of n2. With --zones every node has its own host, each is
replaced within its zone, and the zone of n2 fails (O31: with a zone down, shards serve with two
copies).
"""

import os
import sys
import time

from cluster_support import Cluster, run_main, try_command, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL

USES_ZONES = "--zones" in sys.argv
ZONES = {"n1": "a", "n2": "b", "n3": "c", "n5": "b", "n6": "c"}


def get_zone_flags(name):
    return ["--zone", ZONES[name]] if USES_ZONES else []


def get_voters(cluster):
    return {
        node: (ZONES if USES_ZONES else cluster.hosts)[node]
        for node, copy in cluster.get_copies().items()
        if copy["role"] != "learner"
    }


def run_scenario():
    with Cluster(11700, node_flags=["--memory", "256MiB", "--segment-size", "2MiB"]) as cluster:
        cluster.start_etcd()
        for name in ("n1", "n2", "n3"):
            cluster.start_node(name, *get_zone_flags(name))
        cluster.initialize(shard_count=1, node_count=3)
        cluster.move_primary("n2")
        copies = cluster.get_copies()
        with Connection(copies["n2"]["address"]) as connection:
            for index in range(1000):
                connection.execute_command("SET", f"key{index}", os.urandom(100_000))
        cluster.start_node(
            "n5", *get_zone_flags("n5"), host=None if USES_ZONES else cluster.hosts["n2"]
        )
        cluster.start_node("n6", *get_zone_flags("n6"), "--max-transfer-rate", "2MB")
        wait_until(lambda: len(cluster.get_status()["nodes"]) == 5, "n5 and n6 are registered")
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_admin_command("replace-node", "n3", "n6").check_returncode()
        cluster.run_admin_command("replace-node", "n2", "n5").check_returncode()
        wait_until(lambda: "n5" in get_voters(cluster), "n5 is promoted")
        time.sleep(5)
        voters = get_voters(cluster)
        for name in ("n2", "n5"):
            cluster.processes[name].kill()
        start_time = time.monotonic()
        while (
            reply := try_command(copies["n1"]["address"], "SET", "probe", 1, timeout=10)
        ) != "OK":
            if time.monotonic() - start_time > 60:
                return True, (
                    f"the voters were {voters}; 60 s after n2 and n5 crashed, SET returns "
                    f"{reply!r}; "
                    f"n1: {cluster.get_copies()['n1']['detail'][:130]}"
                )
            time.sleep(0.1)
        return (
            False,
            f"the voters were {voters}; the shard served after "
            f"{time.monotonic() - start_time:.1f} s",
        )


run_main(run_scenario)
