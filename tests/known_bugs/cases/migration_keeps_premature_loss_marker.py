"""A value is lost permanently although a voter that was only down had it intact.

Promise: B3; D4 and D6, "the loss ends by itself if an intact copy returns"; A2 allows any number of
damaged records.
Trigger: n3 is down for longer than `repair-delay`. One value has a flipped bit on n1 and n2. Its
slot is migrated. n3 then returns with its disk. `--control` omits the migration.
"""

import os
import time

from cluster_support import Cluster, log_event, run_main, try_command, wait_until
from harness.resp import compute_slot
from sole_voter_cluster import flip_bit_in_value, get_copy_address
from verdict import IS_CONTROL

MARKER = os.urandom(100).hex().encode()
NODES = ("n1", "n2", "n3")


def run_test():
    flags = [
        "--checkpoint-interval",
        "1s",
        "--repair-delay",
        "2s",
        "--scrub-interval",
        "2s",
        "--segment-size",
        "1MiB",
    ]
    with Cluster(10100, flags) as cluster:
        cluster.start_all(shard_count=2)
        slot = compute_slot("cart")
        address = get_copy_address(cluster, "n1")
        assert try_command(address, "SET", "cart", MARKER) == "OK"
        time.sleep(3)
        for node in NODES:  # Empties the value caches.
            cluster.kill_process(node)
        for node in NODES:
            cluster.start_node(node)
        cluster.wait_until_healthy()
        cluster.kill_process("n3")
        wait_until(
            lambda: "node n3 is lost" in cluster.read_log("n1") + cluster.read_log("n2"),
            "n3 is lost",
            40,
        )
        log_event("flipped", [flip_bit_in_value(cluster, node, MARKER) for node in ("n1", "n2")])
        if not IS_CONTROL:
            cluster.run_admin_command(
                "migrate", "--slots", slot, "--to-shard", 1 - slot // 8192
            ).check_returncode()
        time.sleep(8)
        print(cluster.run_admin_command("status").stdout)
        cluster.start_node("n3")
        try:
            wait_until(
                lambda: try_command(address, "GET", "cart") == MARKER, "the value is readable", 23
            )
            return False, "the value is readable after n3 returned"
        except TimeoutError:
            paths = [
                str(path.relative_to(cluster.directory))
                for path in cluster.directory.glob("n*/data/*/*")
                if path.is_file() and MARKER in path.read_bytes()
            ]
            return (
                True,
                f"GET: {try_command(address, 'GET', 'cart')}; files with the intact value: {paths}",
            )


run_main(run_test)
