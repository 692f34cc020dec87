"""Promise O7: the resident size stays below `memory`, brief bursts excepted.

Trigger: 1.7 million keys are restored into another cluster with `memory` = 64 MiB.
Expected: the restore is refused, as the same SETs would be.
Actual: it succeeds, and every node stays above its limit.
The control gives the nodes 512 MiB.
"""

import time

from multi_host_cluster import MultiHostCluster, run_script

BATCH_COUNT = 88
# EstimateIndexMemoryBytes stops after 48 batches, at 30,074,880 bytes. That exceeds the headroom of
# 30,067,888 bytes, but fits once MemoryReservation has rounded it down to a multiple of 64 KiB.
KEYS_PER_BATCH = 19_580
OBSERVATION_SECONDS = 5


def write_keys(cluster):
    with cluster.create_client() as client:
        for batch in range(BATCH_COUNT):
            keys = (f"{{{batch}}}{index}" for index in range(KEYS_PER_BATCH))
            client.execute_command("MSET", *(field for key in keys for field in (key, "v")))


def check_promise(arguments):
    limit_mib = 512 if arguments.control else 64
    with MultiHostCluster() as source:
        write_keys(source)
        backup_directory = source.directory / "backup"
        source.run_admin_command("backup", "--output-dir", backup_directory)
        for name in source.processes:
            source.kill_node(name)
        with MultiHostCluster(node_flags={"--memory": f"{limit_mib}MiB"}) as target:
            restore = target.run_admin_command(
                *("restore", "--input-dir", backup_directory, "--scratch-dir", source.directory),
                check=False,
            )
            time.sleep(OBSERVATION_SECONDS)
            resident_mib = [
                int(target.read_process_status(name)["VmRSS"][0]) // 1024 for name in target.seeds
            ]
    return restore.returncode == 0 and max(resident_mib) > limit_mib, (
        f"restore exited with {restore.returncode}; {OBSERVATION_SECONDS} s later the nodes have "
        f"{resident_mib} MiB resident, with memory={limit_mib}MiB {restore.stderr[-300:]}"
    )


run_script(check_promise)
