"""Promise: a large collection keeps each member that any copy can read.

Trigger: a hash has 3,000 fields without a TTL, and one with a TTL. The bytes of that one field's
name are damaged on all three copies.
Expected: only that field answers `ERR data loss`; docs/damage.md says that kept members work.
Actual: HGET of each of the 3,000 intact fields fails. The control gives the field no TTL.
"""

import random
import time

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, execute_commands, run_script

FIELD_COUNT = 3000
DAMAGED_FIELD = b"one-time-password"


def destroy_on_all_copies(cluster, text):
    """Overwrites `text` in the range files of all nodes, and waits until the loss is marked."""
    cluster.run_admin_command("verify")  # It makes each copy take a checkpoint.
    time.sleep(3)
    for name in cluster.seeds:
        cluster.kill_node(name)
    for path in cluster.directory.glob("n*/shard-*/*.range"):
        path.write_bytes(path.read_bytes().replace(text, random.randbytes(len(text))))
    for name in list(cluster.seeds):
        cluster.start_node(name)
    cluster.wait_until_healthy()
    if "DATA LOSS" not in cluster.run_admin_command("verify", check=False).stdout:
        raise RuntimeError("`verify` reports no loss")


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--checkpoint-interval": "1s"}) as cluster:
        with cluster.connect_to_primary(0) as connection:
            execute_commands(connection, (("HSET", "h", f"f{i}", i) for i in range(FIELD_COUNT)))
            connection.execute_command("HSET", "h", DAMAGED_FIELD, "secret")
            if not arguments.control:
                connection.execute_command("HEXPIRE", "h", 86400, "FIELDS", 1, DAMAGED_FIELD)
        destroy_on_all_copies(cluster, DAMAGED_FIELD)
        with cluster.connect_to_primary(0) as connection:
            commands = [("HGET", "h", f"f{index}") for index in range(FIELD_COUNT)]
            replies = connection.execute_pipeline(commands)
        errors = [reply for reply in replies if isinstance(reply, ReplyError)]
        wrong_count = sum(reply != b"%d" % index for index, reply in enumerate(replies))
        return wrong_count > 0, f"{wrong_count} of {FIELD_COUNT} intact fields failed: {errors[:1]}"


run_script(check_promise)
