"""One lost or misdirected 4 KiB write makes a copy serve an old value, and the repair keeps it.

Promises: G9, a copy "never answers from damaged data"; D1; B1; A1 and A2 permit one such disk.
Trigger: a counter is checkpointed twice. On the primary, the data block of the newer value segment
holds the content of the older one's, as after a lost write to a reused block. All nodes restart,
so that the value is not cached.
Expected: the block fails its checksum and the value comes from another copy: GET returns 200.
Actual: GET returns 100. The scrubber sees the wrong chunk checksum, but copies the old record into
the repaired file. INCR then returns 101 and overwrites the intact copies.
Control: --control fills the record with other bytes.
"""

import os
import pathlib

from harness.resp import Connection
from storage_cluster import Cluster, run_main, wait_until

BLOCK_BYTES = 4096
RECORD_PREFIX_BYTES = 16


def write_and_checkpoint(cluster, node, value):
    """Returns the value segment in which `node` has stored `value`."""
    with cluster.connect_to_primary() as connection:
        connection.execute_command("SET", "counter", value)
    cluster.run_admin_command("verify").check_returncode()  # Every copy takes a checkpoint.
    return max(cluster.get_copy_directory(node).glob("*.values"))


def read_all_copies(cluster):
    values = {}
    for copy in cluster.get_copies():
        with Connection(copy["address"]) as connection:
            connection.execute_command("READONLY")
            values[copy["node"]] = int(connection.execute_command("GET", "counter"))
    return values


def check_stale_block(is_control):
    with Cluster(13800, ["--scrub-interval", "3s"]) as cluster:
        node = cluster.get_primary()["node"]
        stale_block = write_and_checkpoint(cluster, node, 100).read_bytes()[:BLOCK_BYTES]
        path = write_and_checkpoint(cluster, node, 200)
        with pathlib.Path(path).open("r+b") as file:
            file.write(b"x" * RECORD_PREFIX_BYTES if is_control else stale_block)
            file.flush()
            os.fsync(file.fileno())
        cluster.restart_all_nodes()  # This empties the value caches.
        wait_until(
            lambda: "rewriting" in cluster.read_log(node) or ".damaged" in cluster.read_log(node),
            "the damage is found",
        )
        wait_until(lambda: not cluster.get_status()["conditions"], "the repair has ended")
        cluster.wait_until_healthy()
        repaired_values = read_all_copies(cluster)
        if cluster.get_primary()["node"] != node:
            cluster.run_admin_command(
                "failover", "--shard", 0, "--to-node", node
            ).check_returncode()
        cluster.wait_until_healthy()
        incremented = cluster.connect_to_primary().execute_command("INCR", "counter")
        is_correct = set(repaired_values.values()) == {200} and incremented == 201
        return int(not is_correct), (
            f"acknowledged value: 200; GET after the repair of {node}: {repaired_values}; "
            f"INCR: {incremented}; GET afterwards: {read_all_copies(cluster)}"
        )


if __name__ == "__main__":
    run_main(check_stale_block)
