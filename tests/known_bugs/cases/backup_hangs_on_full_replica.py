"""A backup never ends if the disk of the replica that it has selected is full.

Promise (R1): a backup runs while the cluster serves. The shard has two other intact copies.
Trigger: another program fills one replica's file system, and a backup starts right afterwards. A
client keeps writing. Requires root, for a loop mount.
Expected: the backup takes another copy, or fails, within 100 s. Actual: it waits for that replica's
checkpoint for ever, also after the replica is demoted, and prints no cause.
With --control the file system is not filled.
"""

import os
import time

from operator_cluster import Cluster, InconclusiveError, run_check


def check_promise(is_control):
    with Cluster(0, 1, ["--segment-size", "1MiB"]) as cluster:
        names = ("n1", "n2", "n3")
        cluster.initialize_cluster(3)
        for name in names:
            cluster.mount_data_directory(name, "64M")
            cluster.start_node(name)
        cluster.wait_until_healthy()
        client = cluster.create_client()
        client.execute_command("SET", "cart", "first")
        backup = cluster.directory / "backup"
        cluster.run_admin_command("backup", "--output-dir", backup)
        [source] = (name for name in names if 'of "backup" pins' in cluster.read_log(name))
        if source not in cluster.list_nodes_with_role(0, "replica"):
            raise InconclusiveError(f"the source {source} is not a replica")
        for index in range(100):
            client.execute_command("SET", f"cart:{index}", os.urandom(1000))

        if not is_control:
            cluster.fill_data_directory(source)
        command = cluster.start_admin_command("backup", "--output-dir", backup)
        deadline = time.monotonic() + 100
        while command.poll() is None and time.monotonic() < deadline:
            client.execute_command("INCR", "counter")
            time.sleep(0.01)
        exit_code = command.poll()
        command.kill()
        last_line = command.communicate()[0].splitlines()[-1]
        shard = cluster.get_shard(0)
        return exit_code is None, (
            f"backup exit code: {exit_code}; its last line: {last_line!r}; shard 0: serving="
            f"{shard['serving']}, roles "
            f"{[(copy['node'], copy['role']) for copy in shard['copies']]}"
        )


if __name__ == "__main__":
    run_check(check_promise)
