"""A dead node is never repaired if the node before it in name order cannot reach etcd.

Promise (O19): a node that is silent for `repair-delay` has its copies rebuilt.

Trigger: the spare node n25, which holds no copy, loses its connection to etcd. Then n3 dies.

Expected: n3's copy is rebuilt on n4 within `repair-delay` (8 s) plus a quarter and about 10 s.
Actual: only n25 probes n3, and it cannot write the mark. The shard stays at two voters.

--control leaves n25 connected to etcd.
"""

import os
import signal
import time

from cluster_support import Cluster, run_main, wait_until
from verdict import IS_CONTROL

OBSERVATION_SECONDS = 70


def run_scenario():
    with Cluster(11400, node_flags=["--repair-delay", "8s", "--segment-size", "2MiB"]) as cluster:
        cluster.start_all()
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
        cluster.start_node("n25", etcd_url=f"http://127.0.0.1:{proxy_port}")
        cluster.start_node("n4")
        wait_until(lambda: len(cluster.get_status()["nodes"]) == 5, "n25 and n4 are registered")
        cluster.run_admin_command("drain-node", "n25", "--wait").check_returncode()
        cluster.move_primary("n1")
        if not IS_CONTROL:
            os.killpg(cluster.processes["proxy"].pid, signal.SIGKILL)
        cluster.kill_process("n3")
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < OBSERVATION_SECONDS:
            roles = {node: copy["role"] for node, copy in cluster.get_copies(node="n1").items()}
            if roles.get("n4") == "replica":
                return False, f"the copy was rebuilt after {elapsed_seconds:.0f} s"
            time.sleep(0.5)
        status = cluster.get_status("n1")
        lost_nodes = [node["name"] for node in status["nodes"] if node["lost"]]
        return True, (
            f"after {elapsed_seconds:.0f} s the roles are {roles}; lost nodes: {lost_nodes}; "
            f"conditions: {status['conditions']}; repair_detail: {status['repair_detail']!r}"
        )


run_main(run_scenario)
