"""Runs a simulator scenario for a bug whose trigger real processes cannot time."""

import subprocess

from cluster_support import BUILD_DIRECTORY


def run_scenario(name, symptom, executable="simulation_test"):
    """Returns True if the scenario prints `symptom`, and False if it passes."""
    output = subprocess.run(
        [
            BUILD_DIRECTORY / executable,
            "--gtest_also_run_disabled_tests",
            f"--gtest_filter={name}",
        ],
        capture_output=True,
        text=True,
        check=False,
    ).stdout
    if symptom not in output and "[  PASSED  ] 1 test" not in output:
        raise RuntimeError(f"the scenario gave no verdict: {output}")
    return symptom in output
