"""A node whose disk hangs keeps its copies forever, and reports itself as healthy.

Promises (D11, M3): a disk that fails for `repair-delay` raises `disk_failed`, and its copies move
away; /health is 503 if the node could not take part in a failover.

Trigger, one fault: the file system of replica n2 stops completing writes (fsfreeze on a private
loop mount). `repair-delay` is 8 s, and the spare node n4 is idle.

Expected: the copy is rebuilt on n4 within `repair-delay` plus a quarter and about 10 s.
Actual: the shard stays at two voters, and n2 answers /health with 200.

--control pauses the whole process instead. Needs root, for the loop mount.
"""

import http.client
import signal
import time

from cluster_support import Cluster, run_main, try_command
from verdict import IS_CONTROL

OBSERVATION_SECONDS = 80


def run_scenario():
    with Cluster(11500, node_flags=["--repair-delay", "8s", "--segment-size", "2MiB"]) as cluster:
        cluster.mount_loop_device("n2")
        cluster.start_all()
        cluster.start_node("n4")
        cluster.move_primary("n1")
        primary = cluster.get_copies()["n1"]["address"]
        if IS_CONTROL:
            cluster.send_signal("n2", signal.SIGSTOP)
        else:
            cluster.freeze_disk("n2")
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < OBSERVATION_SECONDS:
            try_command(primary, "INCR", "counter")
            roles = {node: copy["role"] for node, copy in cluster.get_copies(node="n1").items()}
            if roles.get("n4") == "replica":
                return False, f"the copy was rebuilt after {elapsed_seconds:.0f} s"
            time.sleep(0.5)
        connection = http.client.HTTPConnection(
            cluster.hosts["n2"], cluster.ports["n2"] + 9, timeout=10
        )
        connection.request("GET", "/health")
        conditions = [entry["name"] for entry in cluster.get_status()["conditions"]]
        return True, (
            f"after {elapsed_seconds:.0f} s the roles are {roles}, the conditions are "
            f"{conditions}, and /health on n2 is {connection.getresponse().status}"
        )


run_main(run_scenario)
