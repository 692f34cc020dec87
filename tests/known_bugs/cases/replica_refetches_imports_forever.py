"""B10, O30, M10: a replica that was down catches up, and does not download in an endless loop.

Trigger: one node is stopped while a shard with few writes imports slots twice, as a migration or a
restore of more than 4 GiB does. The node is started again. Each import takes it more than 10 s to
download: here 120 MB at 10 MB/s, or 1.5 GB at 150 MB/s. The control imports the same bytes at once.
With --real-size, one `migrate` command moves 6.5 GB at 150 MB/s; that needs 45 GB in $TMPDIR.
Expected: the replica downloads each import once, and the shard is healthy again.
Actual: while it downloads one import, it discards the other as unused, and so on without end. The
shard keeps two voters, and the next single fault stops it.
"""

import os
import re
import signal
import sys
import time

from harness.resp import ClusterClient, ReplyError
from scale_support import Cluster, execute_checked, find_tag, run_script
from verdict import IS_CONTROL

IS_REAL_SIZE = "--real-size" in sys.argv
TOTAL_BYTES, BYTES_PER_SECOND = (
    (6500 * 10**6, 150 * 10**6) if IS_REAL_SIZE else (240 * 10**6, 10**7)
)
VALUE_BYTES = 20_000
TIMEOUT = 3.5 * TOTAL_BYTES / BYTES_PER_SECOND


def load_source_shard(cluster):
    tags = [find_tag(first, first + 63) for first in range(0, 8192, 64)]
    value = os.urandom(VALUE_BYTES)
    with cluster.connect_to_primary(0) as connection:
        for index in range(TOTAL_BYTES // VALUE_BYTES // len(tags)):
            execute_checked(connection, [("SET", f"{tag}{index}", value) for tag in tags])


def check_promise():
    with Cluster(3, 2) as cluster:
        load_source_shard(cluster)
        primaries = {cluster.get_primary(shard_id)["node"] for shard_id in (0, 1)}
        stopped_node = next(name for name in cluster.node_names if name not in primaries)
        cluster.kill_process(stopped_node, signal.SIGTERM)
        for slots in ["0-8191"] if IS_CONTROL or IS_REAL_SIZE else ["0-4095", "4096-8191"]:
            cluster.migrate_slots(slots, 1)
        import_count = sum(
            cluster.read_log(name).count("imported slots") for name in cluster.node_names
        )
        cluster.settings["max-transfer-rate"] = BYTES_PER_SECOND
        for name in set(cluster.node_names) - {stopped_node}:
            cluster.reload_settings(name, {})
        cluster.start_node(stopped_node)
        start_time = time.monotonic()
        while not (is_healthy := cluster.is_healthy()) and time.monotonic() < start_time + TIMEOUT:
            time.sleep(0.5)
        sizes = [
            int(size) // 10**6
            for size in re.findall(r"downloaded (\d+) bytes from", cluster.read_log(stopped_node))
        ]
        evidence = (
            f"healthy={is_healthy} {time.monotonic() - start_time:.0f} s after the restart; "
            f"{import_count} imports of {TOTAL_BYTES // 10**6} MB in all; completed downloads "
            f"of {stopped_node} in MB: {sizes}"
        )
        if is_healthy:
            return False, evidence
        print(cluster.run_admin_command("status", check=False).stdout)
        if sum(sizes) * 10**6 < 1.5 * TOTAL_BYTES:
            raise TimeoutError(evidence)
        other_replica = next(
            copy["node"]
            for copy in cluster.get_shard(1)["copies"]
            if copy["role"] != "primary" and copy["node"] != stopped_node
        )
        cluster.kill_process(other_replica)
        try:
            with ClusterClient(cluster.get_seeds(), timeout=15) as client:
                reply = client.execute_command("SET", find_tag(9000, 9100), "value")
        except (OSError, ReplyError) as error:
            reply = error
        return True, f"{evidence}; SET after the other replica's crash: {reply!r}"


run_script(check_promise)
