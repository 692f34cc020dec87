"""Bug 420, in the simulator.

Trigger: after a mass deletion, clients write the same keys with other values, and backups go on.
Expected: the last backup from before the deletion stays. Actual: its keys count as restored, and it
is pruned. In the control the new keys have other names.
"""

import os
import subprocess
from pathlib import Path

from verdict import BUG_SHOWS, INCONCLUSIVE, IS_CONTROL, PROMISE_HOLDS, exit_with_verdict


def check_promise():
    suffix = "StaysUntilItsKeysHaveReturned" if IS_CONTROL else "OutlivesKeysWithTheSameNames"
    output = subprocess.run(
        [
            Path(os.environ.get("PINKV_BUILD_DIR", "build/release"), "simulation_test"),
            "--gtest_also_run_disabled_tests",
            f"--gtest_filter=*BackupBeforeAShrink{suffix}/Directory",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    ).stdout
    if "the backup before the deletion is gone" in output:
        return BUG_SHOWS, "the backup before the deletion is gone"
    return PROMISE_HOLDS if "[  PASSED  ] 1 test" in output else INCONCLUSIVE, output[-500:]


exit_with_verdict(check_promise)
