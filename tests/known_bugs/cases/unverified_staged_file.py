"""Promise R13: damaged staging only causes another download.

Trigger: the receiver of a full sync is killed halfway, one bit of a completely staged file is
flipped, and the receiver starts again.
Expected: the file is downloaded again. Actual: the damaged file is installed, and the copy becomes
a voter of a healthy shard without any condition.
The control flips no bit.
"""

import os
import shutil
import time

from multi_host_cluster import MultiHostCluster, execute_commands, flip_bits, run_script, wait_until


def check_promise(arguments):
    flags = {"--segment-size": "1MiB", "--checkpoint-interval": "1s", "--max-transfer-rate": "3MB"}
    with MultiHostCluster(node_flags=flags) as cluster:
        execute_commands(
            cluster.connect_to_primary(0),
            [("SET", f"{{a}}{index}", os.urandom(1000)) for index in range(30_000)],
        )
        time.sleep(3)
        name = cluster.get_copies(0, "replica")[0]["node"]
        cluster.kill_node(name)
        shutil.rmtree(cluster.directory / name)
        cluster.start_node(name)
        wait_until(
            lambda: any(
                operation["bytes_done"] > 15e6 for operation in cluster.get_status()["operations"]
            ),
            "15 MB are staged",
        )
        cluster.kill_node(name)
        path = min(cluster.get_copy_directory(name, 0).glob("*.values"))
        if not arguments.control:
            flip_bits(path, 5000)
        cluster.start_node(name)
        cluster.wait_until_healthy()
        time.sleep(3)
        conditions, is_installed = cluster.get_status()["conditions"], path.exists()
        output = cluster.run_admin_command("verify", check=False).stdout
        return "rewrote damaged" in output, (
            f"healthy with conditions {conditions}; staged file installed={is_installed}; "
            f"verify: {' '.join(output.split())[:200]}"
        )


run_script(check_promise)
