"""Promise: an operation finishes, fails, or names the node for which it waits.

Trigger: the disk of the only spare node fills just as `drain-node` selects it. Actual: the
operation waits, and its detail is empty. The control leaves the disk empty.
"""

import os
import shutil
import time

from multi_host_cluster import MultiHostCluster, mount_disks, run_script


def check_promise(arguments):
    flags = {"--segment-size": "1MiB"}
    with MultiHostCluster(node_flags=flags, prepare_node=mount_disks({"n4": 100})) as cluster:
        cluster.add_node()
        time.sleep(3)
        directory = cluster.directory / "n4"
        if not arguments.control:
            with (directory / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(directory).free)
        cluster.run_admin_command("drain-node", "n3")
        time.sleep(20)
        details = [
            operation["detail"]
            for operation in cluster.get_status()["operations"]
            if operation["type"] == "drain-node" and operation["state"] == "running"
        ]
        return any("n4" not in detail for detail in details), f"the details are {details}"


run_script(check_promise)
