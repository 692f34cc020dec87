"""After an upgrade from 0.3.0, TTL, EXISTS, TYPE and EXPIRE read a key's whole value from disk.

Promise: C15, "No disk read, at any value or collection size" (docs/commands.md).
Trigger: a cluster that $PINKV_OLD_BUILD_DIR created, and a non-ASCII key name above 16 bytes.
Expected: 40 such commands on a 32 MiB string read less than one copy of the value.
Actual: each command reads 32 MiB. With --control the name is ASCII.
"""

import os
from pathlib import Path

from harness.resp import Connection
from operator_cluster import PINKV, Cluster, run_check

VALUE_BYTES = 32 << 20


def get_read_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split("read_bytes: ")[1].split()[0])


def check_disk_reads(is_control):
    key = "catalogue:ete:2027:index" if is_control else "catalogue:été:2027:index"
    with Cluster(3, executable=Path(os.environ["PINKV_OLD_BUILD_DIR"]) / "pinkv") as cluster:
        cluster.create_client().execute_command("SET", key, os.urandom(VALUE_BYTES))
        cluster.run_admin_command("verify")  # Takes a checkpoint.
        names = cluster.list_running_nodes()
        for name in names:
            cluster.stop_process(name)
        for name in names:
            cluster.start_node(name, PINKV)
        cluster.wait_until_healthy()
        [primary] = (copy for copy in cluster.get_shard(0)["copies"] if copy["role"] == "primary")
        process = cluster.processes[primary["node"]]
        initial_bytes = get_read_bytes(process)
        with Connection(primary["address"], 60) as connection:
            for command in [
                ("TTL", key),
                ("EXISTS", key),
                ("TYPE", key),
                ("EXPIRE", key, 999),
            ] * 10:
                connection.execute_command(*command)
        read_bytes = get_read_bytes(process) - initial_bytes
    return read_bytes >= VALUE_BYTES, f"40 commands read {read_bytes >> 20} MiB from disk"


run_check(check_disk_reads)
