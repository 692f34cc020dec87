"""A migration loses its leased log tail when its exporter's node is being replaced.

Promises: B8, B10, and architecture.md (a replaced replica replays its log when something needs it).
Trigger: `replace-node` of the exporter's node starts during a migration. There is no fault.
Expected: the migration replays the log that its lease keeps, and succeeds in one attempt.
Actual: the exporter stops applying its log, and serves the tail only up to its applied address. The
source's primary has truncated what follows, so the target discards the complete import.
Control: no replacement.
"""

import os
import re
import time

from migration_support import FINISHED_STATES, Cluster, find_tag, run_script, wait_until
from verdict import IS_CONTROL

SETTINGS = {
    "segment-size": "1MiB",
    "checkpoint-interval": "2s",
    "memory": "96MiB",
    "max-transfer-rate": "3MiB/s",
    "min-transfer-rate": "3MiB/s",
}


def check_promise():
    with Cluster(6, 2, SETTINGS) as cluster:
        migrated_tag, other_tag = find_tag(0, 99), find_tag(1000, 2000)
        for tag, key_count in ((migrated_tag, 6000), (other_tag, 20000)):
            cluster.load_commands(
                ("SET", f"{tag}{index}", os.urandom(8000)) for index in range(key_count)
            )
        cluster.start_node("n7")
        wait_until(lambda: len(cluster.get_status()["nodes"]) == 7, "n7 registers")
        cluster.wait_until_healthy()
        target_node = cluster.get_primary(1)["node"]
        operation_id = cluster.call_seed("MIGRATE", "0-99", 1)["id"]
        exporter = wait_until(
            lambda: cluster.get_operation(operation_id)["source_node"], "an exporter"
        )
        if not IS_CONTROL:
            cluster.run_admin_command("replace-node", exporter, "n7")
        start_time = time.monotonic()
        while (operation := cluster.get_operation(operation_id))["state"] not in FINISHED_STATES:
            if time.monotonic() - start_time > 120:
                break
            cluster.load_commands(("SET", f"{other_tag}{index}", "x" * 8000) for index in range(20))
            time.sleep(0.1)
        failures = re.findall(
            r"attempt \d+ of migration \d+ failed: .*", cluster.read_log(target_node)
        )
        return bool(failures) or operation["state"] != "succeeded", (
            f"the migration is {operation['state']} after {time.monotonic() - start_time:.0f} s "
            f"and "
            f"{operation['attempt']} attempts: {failures}"
        )


run_script(check_promise)
