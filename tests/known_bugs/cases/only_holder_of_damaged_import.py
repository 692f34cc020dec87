"""A copy closes if it is the only holder of a damaged import whose record cannot commit.

Promise: D1, "a copy with a damaged value segment or range run keeps serving".
Trigger: both replicas discard their staged files just before the primary logs the import, and the
primary's file is damaged. Real processes cannot be timed that exactly, so this runs a scenario.
`--control` leaves the files on one replica.
"""

import subprocess

from cluster_support import BUILD_DIRECTORY, run_main
from verdict import IS_CONTROL


def run_test():
    name = "DamagedUnappliedImportClosesNoCopy" if IS_CONTROL else "DISABLED_OnlyHolder*StaysOpen"
    output = subprocess.run(
        [
            BUILD_DIRECTORY / "simulation_test",
            "--gtest_also_run_disabled_tests",
            f"--gtest_filter=RetainedDataScenario.{name}",
        ],
        capture_output=True,
        text=True,
        check=False,
    ).stdout
    was_replaced = "the copy was replaced" in output
    if not was_replaced and "[  PASSED  ] 1 test" not in output:
        raise RuntimeError(f"the scenario gave no verdict: {output}")
    return was_replaced, "the copy was replaced" if was_replaced else "the copy stayed open"


run_main(run_test)
