"""Promise: a scan returns every key that exists throughout, or fails.

Trigger: an application scans one primary after another. In between, slots move from the next shard
to the finished one, as the automatic relief of a hot shard can do at any time.
Expected: every key, or an error. Actual: keys are missing without one. The control has no move.
"""

from harness.resp import ReplyError, compute_slot
from multi_host_cluster import MultiHostCluster, execute_commands, run_script

KEYS = [f"cart:{index}" for index in range(4000)]


def scan_shard(cluster, shard_id):
    connection, cursor, keys = cluster.connect_to_primary(shard_id), 0, set()
    while cursor != b"0":
        cursor, page = connection.execute_command("SCAN", cursor, "COUNT", 1000)
        keys.update(page)
    return keys


def check_promise(arguments):
    with MultiHostCluster(3, 2, {"--segment-size": "4MiB"}) as cluster:
        for shard_id in (0, 1):
            commands = (("SET", key, 1) for key in KEYS if compute_slot(key) // 8192 == shard_id)
            execute_commands(cluster.connect_to_primary(shard_id), commands)
        keys = scan_shard(cluster, 1)
        if not arguments.control:
            cluster.run_admin_command("migrate", "--slots", "0-999", "--to-shard", 1, "--wait")
        try:
            keys |= scan_shard(cluster, 0)
        except ReplyError as error:
            return False, f"the scan failed with {error!r}"
        return len(keys) < len(KEYS), f"the scan returned {len(keys)} of {len(KEYS)} keys"


run_script(check_promise)
