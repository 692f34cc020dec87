"""Members of a large hash stay lost, although a retained copy has them intact.

Promise: D6, "the loss ends by itself if an intact copy returns".
Trigger: n3 needs a full sync, n2 loses its disk, and a field is damaged on n1. n3 returns
only after `repair-delay`, when the loss is marked; with `--early-return` it returns at once.
`--control` damages a string instead, which the retained copy restores.
"""

import os
import shutil
import sys

from cluster_support import Cluster, run_main, try_command, wait_until
from sole_voter_cluster import SMALL_LOG_FLAGS, get_copy_address, make_copy_outdated
from verdict import IS_CONTROL

MARKER = os.urandom(100).hex().encode()
RETURNS_EARLY = "--early-return" in sys.argv


def damage_marker(directory):
    for path in (*directory.glob("shard-*/*.values"), *directory.glob("shard-*/*.range")):
        if (offset := path.read_bytes().find(MARKER)) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"????", offset)
                os.fsync(file.fileno())


def run_test():
    flags = ["--checkpoint-interval", "1s", "--repair-delay", "10m" if RETURNS_EARLY else "30s"]
    with Cluster(10100, [*SMALL_LOG_FLAGS, *flags]) as cluster:
        cluster.start_all()
        cluster.move_primary("n1")
        address = get_copy_address(cluster, "n1")
        fields = [item for index in range(1000) for item in (index, index)]
        write = ("SET", "key", MARKER) if IS_CONTROL else ("HSET", "key", "field", MARKER, *fields)
        read = ("GET", "key") if IS_CONTROL else ("HGET", "key", "field")
        assert try_command(address, *write) in {"OK", 1001}
        cluster.run_admin_command("verify").check_returncode()  # Takes a checkpoint.
        make_copy_outdated(cluster, "n3", address)
        for node in ("n1", "n2"):  # Empties the caches.
            cluster.kill_process(node)
        for node in ("n1", "n2"):
            cluster.start_node(node)
        wait_until(lambda: try_command(address, "SET", "probe", 1) == "OK", "the shard serves")
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", "n1")
        wait_until(lambda: cluster.get_copies()["n1"]["role"] == "primary", "n1 is the primary")
        cluster.kill_process("n2")
        shutil.rmtree(cluster.directory / "n2" / "data")
        damage_marker(cluster.directory / "n1" / "data")
        cluster.start_node("n2")
        if not RETURNS_EARLY:
            wait_until(lambda: "no copy can read" in cluster.read_log("n1"), "the loss is marked")
        cluster.start_node("n3")
        try:
            wait_until(lambda: try_command(address, *read) == MARKER, "the value is readable", 45)
        except TimeoutError:
            return True, f"{read[0]}: {try_command(address, *read)}"
        return False, "the value is readable"


run_main(run_test)
