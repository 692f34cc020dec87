"""Promise: on a full disk, writes resume without a restart once data has been removed.

Trigger: one sorted set fills the disks of 48 segments. A client then removes half of its members by
ZREM, and repeats each refused command. Expected: merges free the space, and all removals end.
Actual: the removal entries use up the half of the reserve that they may take, and no merge frees
the members that they cancel. ZREM and ZADD then stay refused. In the control the set is smaller, so
the disks are not full.
"""

import hashlib
import random
import shutil
import time

from harness.resp import ReplyError
from multi_host_cluster import MIB, MultiHostCluster, log_message, mount_disks, run_script

DISK_MIB = 48
BATCH_SIZE = 200


def add_arguments(parser):
    parser.add_argument("--stall-seconds", type=int, default=45)


def get_member(batch, index):
    return hashlib.md5(f"{batch}.{index}".encode()).hexdigest()


def check_promise(arguments):
    disks = mount_disks(dict.fromkeys(["n1", "n2", "n3"], DISK_MIB))
    with MultiHostCluster(node_flags={"--segment-size": "1MiB"}, prepare_node=disks) as cluster:

        def list_free_mib():
            return [
                shutil.disk_usage(cluster.directory / node).free // MIB for node in cluster.seeds
            ]

        client = cluster.create_client(timeout=20)
        batch_count = refusal_count = 0
        while refusal_count < 6 and not (arguments.control and batch_count == 700):
            pairs = (
                (random.random(), get_member(batch_count, index)) for index in range(BATCH_SIZE)
            )
            try:
                client.execute_command("ZADD", "board", *(part for pair in pairs for part in pair))
                batch_count += 1
            except ReplyError:
                refusal_count += 1
                time.sleep(1)
        initial_free_mib = list_free_mib()
        log_message(f"{batch_count * BATCH_SIZE} members; free MiB: {initial_free_mib}")

        for batch in range(batch_count):
            members = [get_member(batch, index) for index in range(BATCH_SIZE // 2)]
            deadline = time.monotonic() + arguments.stall_seconds
            while True:
                try:
                    client.execute_command("ZREM", "board", *members)
                    break
                except (ReplyError, OSError) as error:
                    if time.monotonic() > deadline:
                        return True, (
                            f"after {50 * batch // batch_count}% of {batch_count * BATCH_SIZE} "
                            f"members were removed, ZREM was refused for {arguments.stall_seconds} "
                            f"s with {error}; free MiB before the removals: {initial_free_mib}, "
                            f"now: {list_free_mib()}"
                        )
                    time.sleep(0.3)
        return False, f"half of the members were removed; free MiB: {list_free_mib()}"


run_script(check_promise, add_arguments)
