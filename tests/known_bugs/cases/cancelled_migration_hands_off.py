"""O16 (cancel stops a migration unless its handoff is decided) and O12 (--wait exits 0 on success).

Trigger: a migration of a slot from shard A to B is cancelled 30 ms after it was started, and then
`migrate --to-shard A --wait` is run. The control cancels a slow migration seconds before its end.
Expected: the slot is on A after the second command has succeeded.
Actual: the target polls for cancellation every 500 ms, so the cancelled migration still hands the
slot off, after both commands have returned.
"""

import os
import time

from harness.resp import ReplyError, compute_slot
from migration_support import Cluster, run_script
from verdict import IS_CONTROL

TRIAL_COUNT = 8


def check_promise():
    settings = {"max-transfer-rate": "1MB" if IS_CONTROL else "20MB"}
    with Cluster(3, 2, settings) as cluster:
        tags = [f"{{trial{index}}}" for index in range(TRIAL_COUNT)]
        cluster.load_commands(
            ("SET", f"{tag}{index}", os.urandom(10_000)) for tag in tags for index in range(300)
        )
        cluster.run_admin_command("verify")
        cancelled_count, moved_slots = 0, []
        for slot in map(compute_slot, tags):
            source = cluster.find_owner(slot)
            operation = cluster.call_seed("MIGRATE", slot, 1 - source)
            time.sleep(0.03)
            try:
                cluster.call_seed("CANCEL", operation["id"])
            except ReplyError:
                continue  # It has already succeeded.
            cancelled_count += 1
            cluster.migrate_slots(slot, source)
            time.sleep(2)
            if cluster.find_owner(slot) != source:
                moved_slots.append(slot)
        if cancelled_count == 0:
            raise RuntimeError("every migration succeeded before its cancellation")
        return bool(moved_slots), (
            f"{len(moved_slots)} of {cancelled_count} slots are on the target of the cancelled "
            f"migration, although a later migration to their source succeeded: {moved_slots}"
        )


run_script(check_promise)
