"""Promises B6 (writes never stop during a move) and L12 (on full disks, reads, deletions and
migrations continue). Requires root for tmpfs.

Setup: 30 MB of slots migrate at 8 MB/s to a shard whose three disks have 100 MiB.
Trigger: meanwhile, clients add 120 MB to those slots.
Expected: the migration fails or waits, and the target keeps serving its own keys, at the latest
after `cancel`. Actual: the log tail ignores the target's reserve and fills its disks, so the
target's own keys can be neither read nor written, also after `cancel`. The control adds 10 MB.
"""

import os
import shutil
import time

from multi_host_cluster import (
    MIB,
    MultiHostCluster,
    describe_operations,
    execute_commands,
    execute_until_accepted,
    find_hash_tag,
    log_message,
    mount_disks,
    run_script,
    wait_until,
)

TARGET_NODES = ["n4", "n5", "n6"]


def check_promise(arguments):
    flags = {
        "--segment-size": "1MiB",
        "--checkpoint-interval": "5s",
        "--max-transfer-rate": "8MB",
        "--min-transfer-rate": "8MB",
    }
    if arguments.default_segments:
        flags = {"--max-transfer-rate": "8MB"}
    disks = mount_disks(dict.fromkeys(TARGET_NODES, 400 if arguments.default_segments else 100))
    with MultiHostCluster(6, 2, flags, prepare_node=disks) as cluster:
        assert sorted(cluster.get_shard(1)["placement"]) == TARGET_NODES
        tag, target_key, value = (
            find_hash_tag(0, 99),
            find_hash_tag(8192, 16383),
            os.urandom(10_000),
        )
        client, source = cluster.create_client(timeout=10), cluster.connect_to_primary(0)
        key_count = 4000 if arguments.control else 45_000 if arguments.default_segments else 15_000
        client.execute_command("SET", target_key, 1)
        execute_commands(source, [("SET", f"{tag}{index}", value) for index in range(3000)])
        cluster.run_admin_command("migrate", "--slots", "0-99", "--to-shard", 1)
        wait_until(
            lambda: cluster.get_status()["operations"][0]["bytes_total"], "the download has started"
        )
        execute_commands(
            source, [("SET", f"{tag}{index}", value) for index in range(3000, key_count)]
        )
        for _ in range(20 if arguments.default_segments else 6):
            time.sleep(3)
            free_mib = [
                shutil.disk_usage(cluster.directory / name).free // MIB for name in TARGET_NODES
            ]
            log_message(free_mib, describe_operations(cluster.get_status()))
        commands = (("GET", target_key), ("SET", target_key, 1))
        replies_before = [execute_until_accepted(client, 0, *command) for command in commands]
        log_message(cluster.run_admin_command("cancel", 1, check=False).stdout)
        replies = [execute_until_accepted(client, 30, *command) for command in commands]
        log_message(cluster.run_admin_command("status", check=False).stdout)
        for action in (cluster.kill_node, cluster.start_node):
            for name in TARGET_NODES:
                action(name)
        restart_replies = [execute_until_accepted(client, 15, *command) for command in commands]
        return replies_before + replies != [b"1", "OK"] * 2, (
            f"free MiB {free_mib}; GET and SET of the target's own key: {replies_before}; after "
            f"cancel: {replies}; "
            f"after a restart of its nodes: {restart_replies}"
        )


run_script(
    check_promise,
    lambda parser: parser.add_argument(
        "--default-segments",
        action="store_true",
        help="64 MiB segments, 400 MiB disks and 420 MB of writes",
    ),
)
