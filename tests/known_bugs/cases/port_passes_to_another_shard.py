"""Promise: a client that scans the address of each primary gets the keys of each shard.

Trigger: a copy leaves a node, the node restarts, and it gets a copy of another shard. Actual: that
copy takes the same port, so a client with the old topology scans it instead.
"""

from cluster_support import run_main
from scenario_support import run_scenario

SYMPTOM = "has passed to another shard"


def run_test():
    has_symptom = run_scenario("PortReuseTest.DISABLED_RestartedNode*", SYMPTOM)
    return has_symptom, f"an address {SYMPTOM}" if has_symptom else "the scenario passed"


run_main(run_test)
