"""Promise: the copies that `recover-shard` has abandoned are retained for a salvage.

Trigger: no export has saved that recovery. Actual: `recover-etcd` makes voters of those copies.
"""

from cluster_support import run_main
from scenario_support import run_scenario

SYMPTOM = "the recovery is forgotten"


def run_test():
    has_symptom = run_scenario("*.DISABLED_RebuildInfersARecovery*", SYMPTOM, "placement_test")
    return has_symptom, SYMPTOM if has_symptom else "the test passed"


run_main(run_test)
