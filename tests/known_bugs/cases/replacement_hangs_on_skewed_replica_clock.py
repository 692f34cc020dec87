"""replace-node of a primary never ends while one other replica's clock is 0.45 s off.

Promises (O13, G10, M11): replace-node moves every copy; one wrong clock only costs its own node the
primary role; each abnormal state has a line in `status`.

Trigger: the clock of replica n2 is 450 ms ahead (libfaketime), which is below the 500 ms that raise
`wrong_clock`. The operator replaces the primary n1 by n4. n3 and n4 have correct clocks.

Expected: n1 hands over to n4 or n3 and is removed, within seconds.
Actual: n4 becomes a fourth voter, n1 never hands over, and the operation stays `running` with no
detail and no condition.

--control omits the clock offset. $LIBFAKETIME names libfaketimeMT.so.1, if dpkg does not list it.
$CLOCK_OFFSET overrides the offset, in libfaketime's format.
"""

import os
import time

from cluster_support import Cluster, run_command, run_main, try_command, wait_until
from verdict import IS_CONTROL

TIMEOUT_SECONDS = 70


def find_libfaketime():
    return os.environ.get("LIBFAKETIME") or next(
        path
        for path in run_command("dpkg", "-L", "libfaketime").stdout.split()
        if path.endswith("libfaketimeMT.so.1")
    )


def run_scenario():
    with Cluster(11600, node_flags=["--segment-size", "2MiB"]) as cluster:
        cluster.start_etcd()
        offset = "+0" if IS_CONTROL else os.environ.get("CLOCK_OFFSET", "+0.45")
        cluster.start_node("n1")
        cluster.start_node(
            "n2",
            prefix=[
                "env",
                f"LD_PRELOAD={find_libfaketime()}",
                f"FAKETIME={offset}",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
            ],
        )
        cluster.start_node("n3")
        cluster.initialize(shard_count=1, node_count=3)
        cluster.start_node("n4")
        cluster.move_primary("n1")
        assert try_command(cluster.get_seeds()[0], "SET", "key", "value") == "OK"
        wait_until(
            lambda: cluster.run_admin_command("replace-node", "n1", "n4").returncode == 0,
            "replace-node starts",
        )
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < TIMEOUT_SECONDS:
            time.sleep(0.5)
            status = cluster.get_status()
            [operation] = (
                entry for entry in status["operations"] if entry["type"] == "replace-node"
            )
            if operation["state"] == "succeeded":
                return False, f"replace-node succeeded after {elapsed_seconds:.1f} s"
        print(cluster.run_admin_command("status").stdout)
        roles = {node: copy["role"] for node, copy in cluster.get_copies().items()}
        return True, (
            f"after {elapsed_seconds:.0f} s replace-node is {operation['state']} with the detail "
            f"{operation['detail']!r}; roles: {roles}; conditions: {status['conditions']}"
        )


run_main(run_scenario)
