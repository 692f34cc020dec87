"""Promise: `archive start --wait` returns once the writes before it are restorable.

Trigger: the archive is stopped. The shard whose archive ends last then writes enough to truncate
its log, and its next snapshot takes several seconds. The other shard is idle, and extends the old
restorable interval at once. Expected: the command waits for that snapshot.
In the control no shard truncates its log.
"""

import datetime
import json
import os
import time

from multi_host_cluster import MultiHostCluster, execute_commands, find_hash_tag, run_script

TAGS = [find_hash_tag(0, 8191), find_hash_tag(8192, 16383)]
NODE_FLAGS = {"--segment-size": "1MiB", "--checkpoint-interval": "2s", "--max-transfer-rate": "2MB"}


def check_promise(arguments):
    with MultiHostCluster(shard_count=2, node_flags=NODE_FLAGS) as cluster:
        url = ("--url", f"file://{cluster.directory}/archive")

        def get_archive_status():
            return json.loads(cluster.run_pinkv("archive", "status", *url, "--json").stdout)

        cluster.run_admin_command("archive", "start", *url, "--wait")
        cluster.run_admin_command("archive", "stop")
        time.sleep(2)
        shards = get_archive_status()["shards"]
        shard_id = max(shards, key=lambda shard: shard["archived_until"])["id"]
        with cluster.connect_to_primary(shard_id) as connection:
            keys = [f"{TAGS[shard_id]}{index}" for index in range(1 if arguments.control else 2000)]
            execute_commands(connection, (("SET", key, os.urandom(10_000)) for key in keys))
        time.sleep(6)

        start_time = time.time()
        cluster.run_admin_command("archive", "start", *url, "--wait", timeout=200)
        until = datetime.datetime.fromisoformat(get_archive_status()["restorable_until"])
        offset_seconds = until.timestamp() - start_time
        return offset_seconds < -1, (
            f"the latest restorable time is {offset_seconds:+.1f} s from the start of the command"
        )


run_script(check_promise)
