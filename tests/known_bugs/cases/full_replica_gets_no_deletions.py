"""Promises L11 and L12: deletions continue on full disks, and full replicas catch up given
space. Requires root for tmpfs.

Trigger: writes make one replica's node `disk-full`; FLUSHALL then deletes every key.
Expected: the empty shard is healthy again within --timeout. Actual: the replica never gets the
deletion, so it stays full and demoted, and the shard has two voters.
The control stops writing before the disk is full.
"""

import os
import time

from multi_host_cluster import MultiHostCluster, execute_commands, mount_disks, run_script


def check_promise(arguments):
    flags = {"--segment-size": "4MiB", "--checkpoint-interval": "1s"}
    with MultiHostCluster(3, 1, flags, prepare_node=mount_disks({"n3": 100})) as cluster:
        assert cluster.get_primary(0)["node"] != "n3"
        connection = cluster.connect_to_primary(0)
        for batch in range(40 if arguments.control else 400):
            execute_commands(
                connection, [("SET", f"{batch}:{index}", os.urandom(10_000)) for index in range(50)]
            )
            time.sleep(0.05)
            if any(node["disk_full"] for node in cluster.get_status()["nodes"]):
                time.sleep(3)
                if any(node["disk_full"] for node in cluster.get_status()["nodes"]):
                    break
        connection.execute_command("FLUSHALL")
        time.sleep(5)
        try:
            cluster.wait_until_healthy(arguments.timeout)
        except TimeoutError:
            copies = [
                (copy["node"], copy["role"], copy.get("key_count"))
                for copy in cluster.get_copies(0)
            ]
            return (
                True,
                f"{arguments.timeout} s after FLUSHALL: {copies}; {cluster.get_shard(0)['detail']}",
            )
        return False, "the shard is healthy after FLUSHALL"


run_script(check_promise, lambda parser: parser.add_argument("--timeout", type=int, default=60))
