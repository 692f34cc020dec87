"""While one primary is being replaced within its zone, the loss of that zone stops the shard.

Promise (O31): with a zone down, shards serve with two copies.

Trigger: the primary n2 in zone b is replaced by n5 in zone b. n5 is promoted first, and the
handover then waits for its cache, for up to 20 s. Zone b crashes 1 s after the promotion.

Expected: the voters n1 and n3, in zones a and c, elect a primary.
Actual: they report `cannot seal`, because n2 and n5 alone could have committed a write.

--control crashes zone b after the replacement has ended.
"""

import os
import time

from cluster_support import Cluster, run_main, try_command, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL

ZONES = {"n1": "a", "n2": "b", "n3": "c", "n5": "b"}


def run_scenario():
    with Cluster(11700, node_flags=["--memory", "1GiB", "--segment-size", "8MiB"]) as cluster:
        cluster.start_etcd()
        for name in ("n1", "n2", "n3"):
            cluster.start_node(name, "--zone", ZONES[name])
        cluster.initialize(shard_count=1, node_count=3)
        cluster.start_node("n5", "--zone", ZONES["n5"])
        cluster.move_primary("n2")
        copies = cluster.get_copies()
        with Connection(copies["n2"]["address"]) as connection:
            for first_index in range(0, 30_000, 200):
                connection.execute_pipeline(
                    ("SET", f"key{first_index + offset}", os.urandom(4000)) for offset in range(200)
                )
        cluster.run_admin_command(
            "replace-node", "n2", "n5", *["--wait"] * IS_CONTROL
        ).check_returncode()
        wait_until(lambda: cluster.get_copies()["n5"]["role"] != "learner", "n5 is promoted")
        time.sleep(1)
        roles = {node: copy["role"] for node, copy in cluster.get_copies().items()}
        for name in ("n2", "n5"):
            cluster.processes[name].kill()
        start_time = time.monotonic()
        while (
            reply := try_command(copies["n1"]["address"], "SET", "probe", 1, timeout=10)
        ) != "OK":
            if time.monotonic() - start_time > 40:
                return True, (
                    f"the roles were {roles}; 40 s after zone b crashed, SET returns {reply!r}; "
                    f"n1: {cluster.get_copies()['n1']['detail'][:60]}"
                )
            time.sleep(0.1)
        return (
            False,
            f"the roles were {roles}; the shard served after {time.monotonic() - start_time:.1f} s",
        )


run_main(run_scenario)
