"""Promise: an interrupted sync resumes, and needs only a checkpoint's files and six segments.

Trigger: a repair has installed its first slot group when its receiver gets SIGTERM. Meanwhile the
shard takes 10 MiB of writes, and 60 MiB migrate into it. The receiver restarts. Its disk is as
large as the others, which hold all data and stay 30% free. Expected: the repair finishes. Actual:
the next groups contain the migrated slots, and wait for the log up to their cut. That log waits for
the import's files, which do not fit beside the groups. Neither side gives way, so the shard keeps
two copies, and `status` names no cause. The control writes as much data by SET.
"""

import os
import shutil
import signal
import time

from harness.resp import compute_slot
from multi_host_cluster import (
    MIB,
    MultiHostCluster,
    describe_operations,
    execute_commands,
    mount_disks,
    run_script,
    wait_until,
)

VALUE_BYTES = 4000
DISK_MIB = 150
STALL_SECONDS = 45
MAX_ROUND_COUNT = 3


def write_keys(cluster, shard_id, prefix, size_mib):
    """Shard 0 has the lower half of the slots. Shard 1 gets its keys in slots 8192-12287."""
    slots = range(8192) if shard_id == 0 else range(8192, 12288)
    keys = (f"{prefix}{index}" for index in range(10**6))
    keys = (key for key in keys if compute_slot(key) in slots)
    commands = (("SET", next(keys), os.urandom(VALUE_BYTES)) for _ in range(size_mib * MIB // 4096))
    execute_commands(cluster.connect_to_primary(shard_id), commands)


def run_repair(arguments):
    node_flags = {"--segment-size": "1MiB", "--sync-group-size": "4MiB"}
    disks = mount_disks({f"n{index}": DISK_MIB for index in range(1, 7)})
    with MultiHostCluster(6, 2, node_flags, prepare_node=disks) as cluster:
        if len({copy["node"] for shard in (0, 1) for copy in cluster.get_copies(shard)}) != 6:
            raise RuntimeError("the two shards share a node")
        write_keys(cluster, 0, "old", 30)
        write_keys(cluster, 1, "migrated", 60)
        # Each `verify` makes the copies take a checkpoint, as they do every two minutes.
        cluster.run_admin_command("verify", check=False)

        receiver = cluster.get_copies(0, "replica")[0]["node"]
        cluster.kill_node(receiver)
        for path in (cluster.directory / receiver).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_node(receiver, {"--max-transfer-rate": "4MB"})
        wait_until(lambda: "installing slots" in cluster.read_log(receiver), "a group is installed")
        time.sleep(0.5)
        cluster.kill_node(receiver, signal.SIGTERM)
        write_keys(cluster, 0, "new", 10)
        if arguments.control:
            write_keys(cluster, 0, "control", 60)
        else:
            cluster.run_admin_command("migrate", "--slots", "8192-12287", "--to-shard", 0, "--wait")
        cluster.run_admin_command("verify", "--shard", 0, check=False)
        cluster.start_node(receiver, {"--max-transfer-rate": "0"})

        try:
            wait_until(lambda: cluster.get_shard(0)["healthy"], "the repair", STALL_SECONDS, 0.5)
        except TimeoutError:
            status = cluster.get_status()
            free_mib = {node["name"]: node["free_disk_bytes"] // MIB for node in status["nodes"]}
            return True, (
                f"the sync to {receiver} is unfinished after {STALL_SECONDS} s: "
                f"{describe_operations(status)}; shard detail: {status['shards'][0]['detail']!r}; "
                f"free MiB of {DISK_MIB}: {free_mib}"
            )
        return False, f"the repair finished: {describe_operations(cluster.get_status())}"


def check_promise(arguments):
    # After the restart, the import sometimes reserves its space before the sync does.
    for _ in range(MAX_ROUND_COUNT):
        is_stalled, evidence = run_repair(arguments)
        if is_stalled:
            break
    return is_stalled, evidence


run_script(check_promise)
