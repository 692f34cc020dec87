"""`verify` never ends, and prints nothing, if one replica's disk is full.

Promise (O18): `verify` fails if a copy could not be checked.
Trigger: another program fills one replica's file system, and `verify` starts right afterwards. A
client keeps writing. Requires root, for a loop mount.
Expected: it exits within 100 s. Actual: it polls that replica for ever, also after its demotion.
With --control the file system is not filled.
"""

import os
import time

from operator_cluster import Cluster, run_check


def check_promise(is_control):
    with Cluster(0, 1, ["--segment-size", "1MiB"]) as cluster:
        cluster.initialize_cluster(3)
        for name in ("n1", "n2", "n3"):
            cluster.mount_data_directory(name, "64M")
            cluster.start_node(name)
        cluster.wait_until_healthy()
        client = cluster.create_client()
        for index in range(100):
            client.execute_command("SET", f"cart:{index}", os.urandom(1000))
        if not is_control:
            cluster.fill_data_directory(cluster.list_nodes_with_role(0, "replica")[-1])
        command = cluster.start_admin_command("verify")
        deadline = time.monotonic() + 100
        while command.poll() is None and time.monotonic() < deadline:
            client.execute_command("INCR", "counter")
            time.sleep(0.01)
        exit_code = command.poll()
        command.kill()
        roles = [(copy["node"], copy["role"]) for copy in cluster.get_shard(0)["copies"]]
        return (
            exit_code is None,
            f"verify exit code: {exit_code}; output: {command.communicate()[0]!r}; roles: {roles}",
        )


if __name__ == "__main__":
    run_check(check_promise)
