"""A flipped bit in an import that a restart must replay closes the copy, although another has it.

Promise: D1, a copy with a damaged value segment keeps serving; A2 allows any number of damaged
records.
Trigger: a slot is migrated. Before the target's next checkpoint, a bit flips in the index of the
imported file on n2 and n3, which restart. `--control` flips it in the value instead.
"""

import os
import time

from cluster_support import Cluster, run_main, try_command
from harness.resp import compute_slot
from sole_voter_cluster import get_copy_address
from verdict import IS_CONTROL

MARKER = os.urandom(100).hex().encode()


def damage_import(directory):
    [path] = (path for path in directory.glob("shard-1-*/*.values") if MARKER in path.read_bytes())
    content = path.read_bytes()
    # The index follows the only record.
    offset = content.find(MARKER) + (0 if IS_CONTROL else len(MARKER) + 8)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), offset)
        os.fsync(file.fileno())


def run_test():
    with Cluster(10100, ["--checkpoint-interval", "1h"]) as cluster:
        cluster.start_all(shard_count=2)
        key = next(key for key in map(str, range(100)) if compute_slot(key) < 8192)
        assert try_command(get_copy_address(cluster, "n1"), "SET", key, MARKER) == "OK"
        cluster.run_admin_command("verify").check_returncode()  # Takes a checkpoint.
        cluster.run_admin_command(
            "migrate", "--slots", compute_slot(key), "--to-shard", 1, "--wait"
        ).check_returncode()
        for node in ("n2", "n3"):
            cluster.kill_process(node)
            damage_import(cluster.directory / node / "data")
        for node in ("n2", "n3"):
            cluster.start_node(node)
        time.sleep(3)
        closed_count = sum(".damaged" in cluster.read_log(node) for node in ("n2", "n3"))
        return closed_count > 0, f"closed copies: {closed_count}"


run_main(run_test)
