"""Promise: a receiver reuses its files, and keeps those of an interrupted download for at least an
hour.

Trigger: `replace-node` has downloaded half of a slot with one large hash, which is not in the first
slot group. The source is killed and restarts after 13 s, for which the sync waits. Expected: the
download resumes. Actual: the sweep of abandoned imports has deleted the staged files, because it
exempts only the first of the sync's four download ids, and the slot starts from zero. In the
control the large hash is in the first slot group.
"""

import os
import time

from multi_host_cluster import (
    MIB,
    MultiHostCluster,
    execute_commands,
    find_hash_tag,
    measure_directory_bytes,
    run_script,
    wait_until,
)

OUTAGE_SECONDS = 13


def write_hash(connection, key, size_mib):
    commands = (("HSET", key, index, os.urandom(4000)) for index in range(size_mib * MIB // 4096))
    execute_commands(connection, commands)


def check_promise(arguments):
    node_flags = {
        "--segment-size": "1MiB",
        "--sync-group-size": "2MiB",
        "--max-transfer-rate": "1MB",
    }
    with MultiHostCluster(node_flags=node_flags) as cluster:
        tags = [find_hash_tag(0, 4000), find_hash_tag(12000, 16000)]
        large_tag, small_tag = tags if arguments.control else reversed(tags)
        connection = cluster.connect_to_primary(0)
        write_hash(connection, large_tag, 60)
        write_hash(connection, small_tag, 3)
        # It makes every copy take a checkpoint.
        cluster.run_admin_command("verify", check=False)
        time.sleep(3)
        cluster.run_admin_command("verify", check=False)

        receiver = cluster.add_node()
        cluster.run_admin_command("replace-node", cluster.get_primary(0)["node"], receiver)

        def measure_staged_mib():
            return measure_directory_bytes(cluster.directory / receiver, "*/*.range") // MIB

        wait_until(lambda: measure_staged_mib() >= 36, "the receiver has 36 MiB", 100)
        [source] = (
            operation["source_node"]
            for operation in cluster.get_status()["operations"]
            if operation["type"] == "sync"
        )
        initial_mib = measure_staged_mib()
        cluster.kill_node(source)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_node(source)
        time.sleep(5)
        final_mib = measure_staged_mib()
        return final_mib < initial_mib / 2, (
            f"{receiver} had {initial_mib} MiB of range files when {source} was killed, and "
            f"{final_mib} MiB 5 s after its restart"
        )


run_script(check_promise)
