"""A replacement in which neither the new nor the replaced copy applies the log of the download."""

import random
import re

from harness import wait_until

VALUE_BYTES = 16 << 10
KEY_COUNT = 64
OVERWRITE_COUNT = 400


def find_logged_address(cluster, node, text):
    match = re.search(rf"{text} (\d+)", cluster.read_log(node))
    return int(match[1]) if match else None


def test_receiver_takes_newer_files_and_replaced_copy_only_logs(start_cluster):
    cluster = start_cluster(shard_count=1, max_transfer_rate="80KB")
    values = random.Random(1)
    connection = cluster.connect_to_primary("hot")
    for index in range(KEY_COUNT):
        connection.execute_command("SET", f"key{index}", values.randbytes(VALUE_BYTES))
    replaced = cluster.get_copies(0, "replica")[0]["node"]
    receiver = cluster.add_node()
    cluster.run_admin_command("replace-node", replaced, receiver)
    wait_until(lambda: "applies no log" in cluster.read_log(replaced), "the copy defers its log")

    # The download cannot end before the overwrites do.
    cluster.pause_node(receiver)
    for _ in range(OVERWRITE_COUNT):
        connection.execute_command("SET", "hot", values.randbytes(VALUE_BYTES))
    cluster.resume_node(receiver)
    wait_until(
        lambda: replaced not in (copy["node"] for copy in cluster.get_copies(0)),
        "the replaced copy is removed",
    )

    deferred_address = find_logged_address(cluster, replaced, "applies no log after address")
    installed_cut = find_logged_address(cluster, receiver, "installed the checkpoint at address")
    assert installed_cut - deferred_address > OVERWRITE_COUNT * VALUE_BYTES / 3
    cluster.wait_until_healthy()
    cluster.run_admin_command("verify")
