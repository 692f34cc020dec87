"""A copy closes if it is the only holder of a damaged import whose record cannot commit.

Promise: D1, "a copy with a damaged value segment or range run keeps serving".
Trigger: both replicas discard their staged files just before the primary logs the import, and the
primary's file is damaged. Real processes cannot be timed that exactly, so this runs a scenario.
`--control` leaves the files on one replica.
"""

from cluster_support import run_main
from scenario_support import run_scenario
from verdict import IS_CONTROL


def run_test():
    name = "DamagedUnappliedImportClosesNoCopy" if IS_CONTROL else "DISABLED_OnlyHolder*StaysOpen"
    was_replaced = run_scenario(f"RetainedDataScenario.{name}", "the copy was replaced")
    return was_replaced, "the copy was replaced" if was_replaced else "the copy stayed open"


run_main(run_test)
