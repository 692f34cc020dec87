"""Promise: syncs leave their receiver enough free space for its checkpoints.

Trigger: 16 shards sync to one small disk, while their keys are overwritten about every 6 s.
Actual: less than two segments stay free after the installations. `--control` has four shards.
"""

from cluster_support import run_main
from scenario_support import run_scenario
from verdict import IS_CONTROL


def run_test():
    name = "ConcurrentSyncsLeaveSpace*" if IS_CONTROL else "DISABLED_ManySyncsNeverFill*"
    was_full = run_scenario(f"SyncLimitsScenario.{name}", "min_free_bytes")
    return was_full, f"{'less than' if was_full else 'at least'} two segments stayed free"


run_main(run_test)
