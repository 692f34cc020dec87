"""Promise: a migration finishes while two voters of its target work.

Trigger: the third keeps its log stream, but cannot open a connection to its primary.
"""

from cluster_support import run_main
from scenario_support import run_scenario

SYMPTOM = "the migration is unfinished"


def run_test():
    has_symptom = run_scenario("InboundScenario.DISABLED_*VoterThatCannotConnect", SYMPTOM)
    return has_symptom, SYMPTOM if has_symptom else "the test passed"


run_main(run_test)
