"""With a host name in `bind`, one lost DNS packet blocks the event loop for 5 s.

Promises: C21 (heartbeats stay on time), B6 (writes never stop while copies are seeded), K1.
Trigger: `bind` is a host name. `add-shard` makes the nodes open a new copy, and the name server
loses one query. No node or link fails.
Expected: the existing shards keep their primaries, and no write waits for seconds.
Actual: Listen calls getaddrinfo on the loop's thread. The node's primaries are deposed, and its
clients wait 5 s.
--control loses no query.
"""

import os
import secrets
import time

from contracts_cluster import run_scenario, start_counter_writers, start_name_servers
from verdict import IS_CONTROL


def check_lost_query(cluster):
    records = {f"n{i}.pinkv.test": f"127.0.{i}.1" for i in (1, 2, 3)}
    name_servers = start_name_servers(cluster.directory, records)
    os.environ["PINKV_ADMIN_PASSWORD"] = secrets.token_hex(32)
    os.environ["PINKV_CLUSTER_SECRET"] = secrets.token_hex(32)
    cluster.etcd_member_count = 1
    cluster.start_etcd()
    cluster.initialize_cluster(shard_count=3, node_count=3)
    address_format, cluster.bind_format = cluster.bind_format, "n{}.pinkv.test"
    for index in (1, 2, 3):
        cluster.start_node(index)
    cluster.bind_format = address_format  # The script's own connections use no DNS.
    cluster.wait_until_healthy()
    writers = start_counter_writers(cluster, 3, timeout=20)
    time.sleep(3)
    initial_epochs = [shard["epoch"] for shard in cluster.get_status()["shards"]]
    name_servers[0].remaining_drop_count = 0 if IS_CONTROL else 1
    start_time = time.monotonic()
    cluster.run_admin_command("add-shard", "--wait").check_returncode()
    time.sleep(8)
    gaps = [round(writer.get_longest_gap(start_time), 1) for writer in writers]
    epochs = [shard["epoch"] for shard in cluster.get_status()["shards"]][:3]
    return max(gaps) > 3, (
        f"epochs of the existing shards: {initial_epochs} -> {epochs}; "
        f"longest time without an acknowledged write: {gaps} s"
    )


run_scenario(check_lost_query)
