"""A sync waits while its source's conversion of an intact file of 0.3.0 is deferred.

Promise: an operation names what it waits for. Actual: it reports a damaged file.
The scenario defers the conversion on every voter. `--control` lets the conversions finish.
"""

from cluster_support import run_main
from scenario_support import run_scenario
from verdict import IS_CONTROL


def run_test():
    name = "ScrubberSaltsOlderFiles" if IS_CONTROL else "DISABLED_PendingFormatConversion*"
    has_waited = run_scenario(f"LostWriteScenario.{name}", "repairing a damaged file")
    return has_waited, "the sync waited for a repair" if has_waited else "nothing waited"


run_main(run_test)
