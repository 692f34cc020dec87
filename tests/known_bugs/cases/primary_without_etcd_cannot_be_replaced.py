"""replace-node never ends for a primary whose node has lost its connection to etcd.

Promise (O13): replace-node moves every copy, even off a dead node.

Trigger, one fault: the primary n1 can no longer reach etcd. etcd is healthy, and every other node
reaches it. The operator replaces n1 by n4.

Expected: another voter takes over and the copy moves, as it would if n1 were dead.
Actual: n1 never learns of the placement, so n4 gets no log stream and its sync never starts.

--control leaves n1 connected to etcd.
"""

import os
import signal
import time

from cluster_support import PINKV, Cluster, run_command, run_main, wait_until
from verdict import IS_CONTROL

TIMEOUT_SECONDS = 60


def run_scenario():
    with Cluster(11400, node_flags=["--repair-delay", "8s", "--segment-size", "2MiB"]) as cluster:
        cluster.start_etcd()
        proxy_port = cluster.base_port + 3
        cluster.start_process(
            "proxy",
            [
                "setsid",
                "socat",
                f"TCP-LISTEN:{proxy_port},bind=127.0.0.1,fork,reuseaddr",
                f"TCP:127.0.0.1:{cluster.base_port + 1}",
            ],
        )
        cluster.start_node("n1", etcd_url=f"http://127.0.0.1:{proxy_port}")
        cluster.start_node("n2")
        cluster.start_node("n3")
        cluster.initialize(shard_count=1, node_count=3)
        cluster.start_node("n4")
        wait_until(lambda: len(cluster.get_status("n2")["nodes"]) == 4, "n4 is registered")
        cluster.move_primary("n1")
        if not IS_CONTROL:
            os.killpg(cluster.processes["proxy"].pid, signal.SIGKILL)
        run_command(PINKV, "replace-node", "n1", "n4", "--seed", cluster.get_seeds()[1])
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < TIMEOUT_SECONDS:
            [operation] = (
                entry
                for entry in cluster.get_status("n2")["operations"]
                if entry["type"] == "replace-node"
            )
            if operation["state"] == "succeeded":
                return False, f"replace-node succeeded after {elapsed_seconds:.1f} s"
            time.sleep(0.5)
        return True, (
            f"after {elapsed_seconds:.0f} s replace-node is {operation['state']} with the detail "
            f"{operation['detail']!r}; n4: {cluster.get_copies(node='n2')['n4']['detail']}"
        )


run_main(run_scenario)
