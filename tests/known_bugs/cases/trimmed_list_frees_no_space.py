"""Promise: once data is removed from a full disk, writes resume without a restart.

Trigger: a list of 100 KB jobs fills the disks. Its slot also has a set of 50,000 small ids.
LTRIM then removes all but 10 jobs, which is 98% of the stored bytes.
Expected: at least half of the space returns on two copies, so that writes can resume.
Actual: no merge starts, and the disks stay full. The control puts the set in another slot.
"""

import random
import time

from disk_support import PrimaryClient, measure_free_mib
from multi_host_cluster import MultiHostCluster, log_message, mount_disks, run_script

JOB_BYTES = 100_000
DISK_MIB = 128
RECLAMATION_TIMEOUT_SECONDS = 40


def create_push_command():
    return "RPUSH", "{queue}jobs", random.randbytes(JOB_BYTES)


def check_promise(arguments):
    with MultiHostCluster(
        node_flags={"--memory": "256MiB", "--segment-size": "1MiB"},
        prepare_node=mount_disks(dict.fromkeys(("n1", "n2", "n3"), DISK_MIB)),
    ) as cluster:
        client = PrimaryClient(cluster)
        set_key = "{other}ids" if arguments.control else "{queue}ids"
        for first_id in range(0, 50_000, 5_000):
            client.execute_command("SADD", set_key, *range(first_id, first_id + 5_000))
        job_count = client.fill_disks(create_push_command)
        log_message(f"RPUSH is refused at {job_count} jobs; free MiB: {measure_free_mib(cluster)}")
        time.sleep(8)  # A merge that is still running may apply the trim by chance.
        if client.execute_until_accepted(10, "LTRIM", "{queue}jobs", -10, -1) != "OK":
            raise RuntimeError("LTRIM was refused")
        # Whether one write fits at the margin varies, so the verdict uses the free space.
        deadline = time.monotonic() + RECLAMATION_TIMEOUT_SECONDS
        while True:
            free_mib = measure_free_mib(cluster)
            is_reclaimed = sum(size > DISK_MIB // 2 for size in free_mib.values()) >= 2
            if is_reclaimed or time.monotonic() > deadline:
                return not is_reclaimed, (
                    f"after LTRIM removed {job_count - 10} of {job_count} jobs, the disks of "
                    f"{DISK_MIB} MiB have these free MiB: {free_mib}"
                )
            time.sleep(1)


run_script(check_promise)
