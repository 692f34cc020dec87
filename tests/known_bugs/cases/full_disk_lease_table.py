"""Promise B8: every sync holds a registered lease. Requires root for tmpfs.

Trigger: another file fills the disk of a sync's source, which then restarts.
Expected: the lease table on disk names the receiver, and the lease survives the restart.
Actual: the table is removed while the sync runs, and the lease is gone after the restart.
The control leaves the disk free.
"""

import contextlib
import os
import pathlib
import shutil
import time

from multi_host_cluster import (
    MultiHostCluster,
    execute_commands,
    mount_disks,
    run_script,
    wait_until,
)


def list_checkpoint_leases(cluster):
    return [lease for lease in cluster.get_status()["leases"] if lease["type"] == "checkpoint"]


def check_promise(arguments):
    flags = {"--segment-size": "1MiB", "--checkpoint-interval": "1s"}
    disks = mount_disks(dict.fromkeys(["n1", "n2", "n3"], 100))
    with MultiHostCluster(3, 1, flags, prepare_node=disks) as cluster:
        execute_commands(
            cluster.connect_to_primary(0),
            [("SET", f"{{a}}{index}", os.urandom(10_000)) for index in range(3000)],
        )
        time.sleep(3)
        receiver = cluster.add_node({"--max-transfer-rate": "1MB"})
        cluster.run_admin_command("replace-node", "n3", receiver)
        source = wait_until(lambda: list_checkpoint_leases(cluster), "a lease exists")[0]["node"]
        filler_path = cluster.directory / source / "filler"
        with pathlib.Path(filler_path).open("wb") as filler:
            for _ in range(500):
                if (free_bytes := shutil.disk_usage(filler_path).free) and not arguments.control:
                    with contextlib.suppress(OSError):
                        os.posix_fallocate(filler.fileno(), filler_path.stat().st_size, free_bytes)
                time.sleep(0.01)
        has_table = (cluster.get_copy_directory(source, 0) / "leases").exists()
        count_before = len(list_checkpoint_leases(cluster))
        cluster.pause_node(receiver)
        cluster.kill_node(source)
        filler_path.unlink()
        cluster.start_node(source)
        wait_until(
            lambda: any(copy["node"] == source and copy["up"] for copy in cluster.get_copies(0)),
            "the source is open",
        )
        count_after = len(list_checkpoint_leases(cluster))
        cluster.resume_node(receiver)
        cluster.run_admin_command("replace-node", "n3", receiver, "--wait")
        return count_after < count_before, (
            f"lease table exists={has_table}; checkpoint leases {count_before} before and "
            f"{count_after} "
            f"after the restart; verify exit code "
            f"{cluster.run_admin_command('verify', check=False).returncode}"
        )


run_script(check_promise)
