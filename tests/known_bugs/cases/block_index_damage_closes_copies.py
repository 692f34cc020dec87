"""Several wrong bits in the block index of a range file close a copy at its next start.

Promise: D1, a copy with a damaged range run keeps serving; A2 allows any number of damaged records.
Trigger: two bytes of a block index are damaged on n2 and n3, which restart before a scrub.
`--control` flips one bit.
"""

import os
import time

from cluster_support import Cluster, run_main, try_command
from sole_voter_cluster import get_copy_address
from verdict import IS_CONTROL

BLOCK_BYTES = 4096


def damage_block_index(path):
    content = path.read_bytes()
    # The section ends with the checksum of its index. Padding and the directory follow.
    offset = len(content[:-BLOCK_BYTES].rstrip(b"\0")) - 20
    damaged = bytes(byte ^ 1 for byte in content[offset : offset + (1 if IS_CONTROL else 2)])
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), damaged, offset)
        os.fsync(file.fileno())


def run_test():
    with Cluster(10100) as cluster:
        cluster.start_all()
        fields = [item for index in range(1000) for item in (f"field{index}", index)]
        assert try_command(get_copy_address(cluster, "n1"), "HSET", "hash", *fields) == 1000
        cluster.run_admin_command("verify").check_returncode()  # Takes a checkpoint.
        for node in ("n2", "n3"):
            cluster.kill_process(node)
            [path] = (cluster.directory / node / "data").glob("shard-*/*.range")
            damage_block_index(path)
        for node in ("n2", "n3"):
            cluster.start_node(node)
        time.sleep(3)
        closed_count = sum(".damaged" in cluster.read_log(node) for node in ("n2", "n3"))
        return closed_count > 0, f"closed copies: {closed_count}"


run_main(run_test)
