"""M11 (each abnormal state shows in status and the log) and L1 (a lease without progress expires).

Trigger: one replica of the target has a disk (tmpfs; needs root) that is too small for the
migrating slots. In the control that disk is large enough.
Expected: the migration ends, or its detail or a warning in a log names the lack of space.
Actual: it stays at 100% with an empty detail, nothing is logged, and its lease on the source's log
is renewed indefinitely.
"""

import os
import re
import time

from migration_support import FINISHED_STATES, MIB, Cluster, find_tag, run_script
from verdict import IS_CONTROL

LIVE_BYTES = 150_000_000
VALUE_BYTES = 10_000
TIMEOUT_SECONDS = 90


def check_promise():
    disk_sizes = {"n3": (700 if IS_CONTROL else 300) * MIB}
    with Cluster(3, 2, {"segment-size": "4MiB"}, disk_sizes=disk_sizes) as cluster:
        if cluster.get_primary(1)["node"] == "n3":
            cluster.run_admin_command("failover", "--shard", 1, "--to-node", "n2")
        tag = find_tag(0, 99)
        cluster.load_commands(
            (
                ("SET", f"{tag}{index}", os.urandom(VALUE_BYTES))
                for index in range(LIVE_BYTES // VALUE_BYTES)
            ),
            50,
        )
        cluster.wait_until_healthy()
        start_time = time.monotonic()
        operation = cluster.call_seed("MIGRATE", "0-99", 1)
        details = set()
        while (
            operation["state"] not in FINISHED_STATES
            and time.monotonic() - start_time < TIMEOUT_SECONDS
        ):
            time.sleep(1)
            operation = cluster.get_operation(operation["id"])
            details |= {operation["detail"]} - {""}
        status = cluster.get_status()
        warnings = [
            line
            for name in cluster.node_names
            for line in re.findall(
                r"\[(?:warning|error)\].*(?:space|migration|staging).*", cluster.read_log(name)
            )
        ]
        print(cluster.run_admin_command("status").stdout)
        idle_times = [
            lease["idle_ms"] for lease in status["leases"] if lease["type"] == "checkpoint"
        ]
        return operation["state"] not in FINISHED_STATES and not details and not warnings, (
            f"after {time.monotonic() - start_time:.0f} s the migration is {operation['state']} at "
            f"{operation['bytes_done']} of {operation['bytes_total']} bytes; details "
            f"{details or None}"
            f", {len(warnings)} warnings, healthy={status['healthy']}, lease idle_ms {idle_times}"
        )


run_script(check_promise)
