"""O18: `verify` checks a healthy shard during writes. K2: a failover takes about a second.

Trigger: default settings. `verify` starts while the replicas write a checkpoint that the primary
has finished. Here that is 256 MiB on a 30 MB/s disk; a 150 GB shard has 1 GiB, so 120 MB/s is the
same.
Expected: `verify` exits 0. The control starts it after those checkpoints.
Actual: the replicas apply no log until their checkpoints end, and `verify` fails after 5 s of that.

With --crash the primary is killed one second after `verify` starts; the control omits `verify`.
Expected: writes resume within 4 s. Actual: they wait for the end of the new primary's checkpoint.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.resp import ClusterClient, ReplyError
from scale_support import MIB, Cluster, execute_checked, run_script, wait_until
from verdict import IS_CONTROL

DISK_BYTES_PER_SECOND = 30 * 10**6
MAX_OUTAGE_SECONDS = 4
VALUE = os.urandom(16 * 1024)


def write_mebibytes(connection, indexes):
    for index in indexes:
        execute_checked(
            connection, [("SET", f"key:{index}:{part}", VALUE) for part in range(MIB // len(VALUE))]
        )


def get_checkpoint_counts(cluster):
    return {copy["node"]: copy["checkpoint_count"] for copy in cluster.get_shard(0)["copies"]}


def measure_write_outage(cluster):
    start_time = time.monotonic()
    while time.monotonic() < start_time + 60:
        try:
            with ClusterClient(cluster.get_seeds(), timeout=30) as client:
                client.execute_command("SET", "probe", "value")
            break
        except (OSError, ReplyError):
            time.sleep(0.05)
    return time.monotonic() - start_time


def check_promise():
    with (
        Cluster(3, 1, throttled_nodes=["n1", "n2", "n3"]) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        primary = cluster.get_primary(0)["node"]
        with cluster.connect_to_primary(0) as connection:
            write_mebibytes(connection, range(240))
            cluster.wait_until_healthy()
            for name in set(cluster.node_names) - {primary}:
                cluster.set_disk_rate(name, DISK_BYTES_PER_SECOND)
            write_mebibytes(connection, range(240, 257))
        wait_until(lambda: get_checkpoint_counts(cluster)[primary], "the primary has a checkpoint")
        cluster.wait_until_healthy()
        if sum(get_checkpoint_counts(cluster).values()) != 1:
            raise RuntimeError(f"unexpected checkpoint counts {get_checkpoint_counts(cluster)}")
        if "--crash" in sys.argv:
            if not IS_CONTROL:
                executor.submit(cluster.run_admin_command, "verify", check=False, timeout=30)
            time.sleep(1)
            cluster.kill_process(primary)
            outage_seconds = measure_write_outage(cluster)
            return (
                outage_seconds > MAX_OUTAGE_SECONDS,
                f"writes resumed after {outage_seconds:.1f} s",
            )
        if IS_CONTROL:
            wait_until(
                lambda: all(get_checkpoint_counts(cluster).values()), "all copies have a checkpoint"
            )
        result = cluster.run_admin_command("verify", check=False)
        return result.returncode != 0, (
            f"verify exits {result.returncode}, healthy={cluster.is_healthy()}: "
            f"{' '.join((result.stdout + result.stderr).split())}"
        )


run_script(check_promise)
