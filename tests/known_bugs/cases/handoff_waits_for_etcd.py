"""Promise: shards fail over and serve without etcd, and a new primary on either side finishes or
aborts a migration.

Trigger: etcd stops, and the source's primary crashes after it has replicated the handoff record,
but before it has answered the target. A script and a 0.3 s pause of the source's replicas only
widen that interval. Expected: the slots are served once the source has failed over. Actual: the
source's new primary redirects to the target, which answers TRYAGAIN until etcd returns, although
it reaches both remaining voters of the source. The control keeps etcd running.
"""

import time

from harness.resp import ClusterClient, Connection, ReplyError
from multi_host_cluster import (
    MultiHostCluster,
    find_hash_tag,
    log_message,
    run_script,
    wait_until,
)
from verdict import INCONCLUSIVE

MAX_OUTAGE_SECONDS = 30
MAX_ATTEMPT_COUNT = 4
MIGRATED_SLOTS = "0-4095"
MIGRATED_KEY = find_hash_tag(0, 4095)
SOURCE_KEY = find_hash_tag(4096, 8191)
TARGET_KEY = find_hash_tag(8192, 16383)


def write_key(cluster, key, timeout):
    """Returns the address that acknowledged a SET, or the last error after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            with ClusterClient(cluster.get_seeds(), 10) as client:
                client.execute_command("SET", f"{key}probe", 1)
                return next(iter(client._routes.values()))
        except (OSError, ReplyError) as error:
            if time.monotonic() > deadline:
                return error
            time.sleep(0.1)


def crash_source_in_handoff(cluster, stops_etcd):
    """Returns the name of the killed node."""
    source = cluster.get_primary(0)
    target_node = cluster.get_primary(1)["node"]
    replica_nodes = [copy["node"] for copy in cluster.get_copies(0, "replica")]
    download_count = cluster.read_log(target_node).count("downloaded")
    with Connection(source["address"]) as script, Connection(source["address"]) as killer:
        script.send_command("EVAL_RO", "while true do end", 1, MIGRATED_KEY)
        cluster.run_admin_command("migrate", "--slots", MIGRATED_SLOTS, "--to-shard", 1)
        wait_until(
            lambda: cluster.read_log(target_node).count("downloaded") > download_count,
            "the target has the files",
        )
        time.sleep(1.5)
        for node in replica_nodes:
            cluster.pause_node(node)
        killer.send_command("SCRIPT", "KILL")
        time.sleep(0.3)
        if stops_etcd:
            cluster.kill_node("etcd")
        cluster.kill_node(source["node"])
        for node in replica_nodes:
            cluster.resume_node(node)
    return source["node"]


def check_promise(arguments):
    with MultiHostCluster(6, 2, {"--segment-size": "4MiB", "--memory": "256MiB"}) as cluster:
        for _ in range(MAX_ATTEMPT_COUNT):
            cluster.create_client().execute_command("SET", MIGRATED_KEY, "value")
            time.sleep(1)
            killed_node = crash_source_in_handoff(cluster, stops_etcd=not arguments.control)
            source_address = write_key(cluster, SOURCE_KEY, 10)
            target_address = write_key(cluster, TARGET_KEY, 10)
            if not isinstance(source_address, str) or not isinstance(target_address, str):
                return INCONCLUSIVE, f"a shard is down: {source_address!r}, {target_address!r}"
            start_time = time.monotonic()
            outcome = write_key(cluster, MIGRATED_KEY, MAX_OUTAGE_SECONDS)
            outage_seconds = time.monotonic() - start_time
            if outcome == target_address:
                return False, f"the target served the slots after {outage_seconds:.1f} s"
            if isinstance(outcome, Exception):
                print(cluster.run_admin_command("status", check=False).stdout)
            if not arguments.control:
                cluster.start_etcd()
            if isinstance(outcome, Exception):
                return True, (
                    f"both shards serve their other slots, but slots {MIGRATED_SLOTS} failed for "
                    f"{outage_seconds:.0f} s with {outcome!r}; after etcd's restart the write "
                    f"went to {write_key(cluster, MIGRATED_KEY, 20)!r}"
                )
            log_message("the crash preceded the handoff; repeating")
            cluster.start_node(killed_node)
            cluster.wait_until_healthy()
            for shard_id in (1, 0):
                cluster.run_admin_command(
                    "migrate", "--slots", MIGRATED_SLOTS, "--to-shard", shard_id, "--wait"
                )
        return INCONCLUSIVE, f"none of {MAX_ATTEMPT_COUNT} crashes followed the handoff"


run_script(check_promise)
