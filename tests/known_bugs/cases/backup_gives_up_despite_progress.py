"""R1: a backup completes while the cluster serves.

Trigger: a shard's download takes over a minute (600 MB at 8 MB/s here; 150 GB at 150 MB/s takes
17). Its source replica is restarted with SIGTERM, and a minute later the next source, as in a
rolling restart. The control has 15 s between the restarts.
Expected: the backup retries and exits 0.
Actual: it exits 1 at the second restart without one retry, although it made progress until then.
"""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from scale_support import Cluster, execute_checked, run_script, wait_until
from verdict import IS_CONTROL

TOTAL_BYTES = 600 * 10**6
VALUE_BYTES = 20_000


def restart_backup_source(cluster):
    def find_source():
        return next(
            (
                lease["node"]
                for lease in cluster.get_status()["leases"]
                if lease["holder"] == "backup" and lease["idle_ms"] < 2000
            ),
            None,
        )

    name = wait_until(find_source, "the backup has a lease")
    cluster.kill_process(name, signal.SIGTERM)
    time.sleep(2)
    cluster.start_node(name)
    cluster.wait_until_healthy()


def check_promise():
    with Cluster(3, 1, {"max-transfer-rate": "8MB"}) as cluster, ThreadPoolExecutor() as executor:
        with cluster.connect_to_primary(0) as connection:
            for first in range(0, TOTAL_BYTES // VALUE_BYTES, 100):
                execute_checked(
                    connection,
                    [
                        ("SET", f"key:{index}", os.urandom(VALUE_BYTES))
                        for index in range(first, first + 100)
                    ],
                )
        arguments = ("backup", "--output-dir", cluster.directory / "backup")
        backup = executor.submit(cluster.run_admin_command, *arguments, check=False)
        time.sleep(2)
        restart_backup_source(cluster)
        time.sleep(15 if IS_CONTROL else 60)
        if backup.done():
            raise RuntimeError(f"the backup ended early: {backup.result().stderr[-300:]}")
        restart_backup_source(cluster)
        for name in cluster.node_names:
            cluster.reload_settings(name, {"max-transfer-rate": 0})
        result = backup.result()
        if result.returncode == 0:
            return False, result.stdout.strip()
        progress = re.findall(r"\((\d+%)\)", result.stderr)[-1]
        rerun = cluster.run_admin_command(*arguments)
        return True, (
            f"backup exits {result.returncode} at {progress}: {result.stderr.splitlines()[-1]}; "
            f"rerun: {rerun.stdout.strip()}"
        )


run_script(check_promise)
