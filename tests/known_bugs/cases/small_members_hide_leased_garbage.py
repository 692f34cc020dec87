"""Promise: the space that only leases keep stays under `lease-cap`, including
overwritten values.

Trigger: `lease-cap` is 16 MiB. While `replace-node` downloads a hash of 160 MB, a client overwrites
its fields of 2,000 bytes, and adds one small field beside each overwrite. Expected: the source is
at most the cap larger than the other copies. Actual: each small field counts as 2,000 bytes of live
data, so the lease is charged for no overwrite. In the control the client adds no fields.
"""

import itertools
import os
import random
import time

from multi_host_cluster import (
    MIB,
    MultiHostCluster,
    execute_commands,
    log_message,
    measure_directory_bytes,
    run_script,
    wait_until,
)

CAP_MIB = 16
# Log segments, and the runs that the other copies have merged earlier.
TOLERANCE_MIB = 64
FIELD_COUNT = 80_000
VALUE_BYTES = 2000
OVERWRITE_COUNT = 200_000
BATCH_SIZE = 600
BATCH_INTERVAL_SECONDS = 0.1
SAMPLE_COUNT = 20
NODES = ("n1", "n2", "n3")
# The low rate stands for a collection that takes minutes to copy.
NODE_FLAGS = {
    "--segment-size": "1MiB",
    "--lease-cap": f"{CAP_MIB}MiB",
    "--max-transfer-rate": "500KB",
    "--checkpoint-interval": "1s",
}


def list_checkpoint_leases(cluster):
    leases = cluster.get_status()["leases"]
    return [(item["node"], item["pinned_bytes"]) for item in leases if item["type"] == "checkpoint"]


def measure_nodes(cluster):
    return {node: measure_directory_bytes(cluster.directory / node) // MIB for node in NODES}


def create_overwrite(index, adds_field):
    command = ("HSET", "carts", f"cart{random.randrange(FIELD_COUNT)}", os.urandom(VALUE_BYTES))
    return (*command, f"visit{index}", 1) if adds_field else command


def check_promise(arguments):
    with MultiHostCluster(node_flags=NODE_FLAGS) as cluster:
        connection = cluster.connect_to_primary(0)
        fields = (f"cart{index}" for index in range(FIELD_COUNT))
        execute_commands(
            connection, (("HSET", "carts", field, os.urandom(VALUE_BYTES)) for field in fields)
        )
        time.sleep(4)
        cluster.wait_until_healthy()
        replica = cluster.get_copies(0, "replica")[0]["node"]
        cluster.run_admin_command("replace-node", replica, cluster.add_node())
        wait_until(lambda: list_checkpoint_leases(cluster), "the sync holds a lease")
        commands = (create_overwrite(index, not arguments.control) for index in itertools.count())
        for batch_index in range(OVERWRITE_COUNT // BATCH_SIZE):
            execute_commands(connection, itertools.islice(commands, BATCH_SIZE))
            time.sleep(BATCH_INTERVAL_SECONDS)
            if batch_index % 30 == 0:
                log_message(measure_nodes(cluster), list_checkpoint_leases(cluster))
        # The minimum over time excludes the output of a running merge.
        samples = []
        for _ in range(SAMPLE_COUNT):
            time.sleep(1)
            samples.append(measure_nodes(cluster))
        log_message(samples[-1])
        sizes_mib = {node: min(sample[node] for sample in samples) for node in NODES}
        return max(sizes_mib.values()) > min(sizes_mib.values()) + CAP_MIB + TOLERANCE_MIB, (
            f"MiB on disk: {sizes_mib}; lease-cap={CAP_MIB} MiB; "
            f"(node, pinned_bytes) of the checkpoint leases: {list_checkpoint_leases(cluster)}"
        )


run_script(check_promise)
