"""Bug 257, in the simulator.

Trigger: 16 shards sync to one empty disk of 1.6 times their data, while keys are overwritten.
Expected: the syncs finish once the writes end. Actual: some wait for space for ever. The control
has no writes.
"""

import os
import subprocess
from pathlib import Path

from verdict import BUG_SHOWS, INCONCLUSIVE, IS_CONTROL, PROMISE_HOLDS, exit_with_verdict


def check_promise():
    suffix = "WithoutWrites" if IS_CONTROL else "OnceWritesEnd"
    output = subprocess.run(
        [
            Path(os.environ.get("PINKV_BUILD_DIR", "build/release"), "simulation_test"),
            "--gtest_also_run_disabled_tests",
            f"--gtest_filter=*BarelySufficientDiskTakesAllSyncs{suffix}",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    ).stdout
    if "the syncs still wait for space" in output:
        return BUG_SHOWS, "the syncs still wait for space 2 minutes after the last write"
    return PROMISE_HOLDS if "[  PASSED  ] 1 test" in output else INCONCLUSIVE, output[-500:]


exit_with_verdict(check_promise)
