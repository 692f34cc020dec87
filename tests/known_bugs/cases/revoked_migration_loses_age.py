"""L4: a revoked receiver retries and keeps its age, which orders later revocations (L3).

Trigger: four slow migrations share the lease caps of three nodes under writes, so one is revoked in
favour of an older lease. The control has a cap that needs no revocation.
Expected: its next lease has the same start_time in the source's lease table.
Actual: each attempt of a migration has a new lease id, so it becomes the youngest lease.
"""

import os
import re
import time

from copy_directory import LEASE_TABLE, read_state_file

from harness.resp import ClusterClient
from migration_support import Cluster, find_tag, run_script
from verdict import IS_CONTROL

SOURCE_COUNT = 4
REVOCATION_PATTERN = re.compile(r"lease ([0-9a-f]{16}) of \S+ was revoked: .* beyond what")


def check_promise():
    settings = {
        "segment-size": "1MiB",
        "lease-cap": "10GB" if IS_CONTROL else "30MB",
        "max-transfer-rate": "1MB",
    }
    with (
        Cluster(3, 2 * SOURCE_COUNT, settings) as cluster,
        ClusterClient(cluster.get_seeds()) as client,
    ):
        tags = [find_tag(2048 * index, 2048 * index + 2047) for index in range(SOURCE_COUNT)]
        value = os.urandom(100_000)
        cluster.load_commands(
            (("SET", f"{tag}{index}", value) for tag in tags for index in range(150)), 10
        )
        for index in range(SOURCE_COUNT):
            cluster.call_seed(
                "MIGRATE", f"{2048 * index}-{2048 * index + 2047}", SOURCE_COUNT + index
            )
        first_leases = {}
        deadline = time.monotonic() + (15 if IS_CONTROL else 60)
        while time.monotonic() < deadline:
            for tag in tags:
                client.execute_command("SET", f"{tag}hot", value)
            time.sleep(0.03)
            for path in cluster.directory.glob("n*/shard-[0-3]-*/leases"):
                for lease in read_state_file(path, LEASE_TABLE)["checkpoint_leases"]:
                    first = first_leases.setdefault(path, lease)
                    if lease["checkpoint"]["cut_address"] != first["checkpoint"][
                        "cut_address"
                    ] and f"{first['id']:016x}" in REVOCATION_PATTERN.findall(
                        cluster.read_log(path.parts[-3])
                    ):
                        return lease["start_time"] != first["start_time"], (
                            f"lease {first['id']:016x} was revoked for an older one; the "
                            f"start_time "
                            f"of its retry {lease['id']:016x} is {lease['start_time']}, and was "
                            f"{first['start_time']} (as encoded)"
                        )
        if IS_CONTROL:
            return False, f"none of {len(first_leases)} leases was revoked"
        raise TimeoutError("no lease was revoked for an older one and retried within 60 s")


run_script(check_promise)
