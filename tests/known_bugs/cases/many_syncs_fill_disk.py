"""Promise: syncs leave their receiver enough free space for its checkpoints.

Trigger: four shards sync to a disk of 1.4 times their data, while their keys are overwritten.
Actual: less than two segments stay free. `--control` has a disk of 2.5 times the data.
"""

from cluster_support import run_main
from scenario_support import run_scenario
from verdict import IS_CONTROL


def run_test():
    name = "ConcurrentSyncsLeaveSpace*" if IS_CONTROL else "DISABLED_SyncsToATightDisk*"
    was_full = run_scenario(f"SyncLimitsScenario.{name}", "min_free_bytes")
    return was_full, f"{'less than' if was_full else 'at least'} two segments stayed free"


run_main(run_test)
