"""Promise: no primary refuses writes for lack of disk space while a lease on its node pins data.

Trigger: a simulator seed with two full disks and an outage of etcd. Actual: a lease pins 2,220
bytes for over 500 ms. Any change of the server's timing can make this seed pass.
"""

import subprocess

from cluster_support import BUILD_DIRECTORY, run_main

SEED = 16010395
SYMPTOM = "refuses writes for lack of disk space while its leases pin"


def run_test():
    result = subprocess.run(
        [BUILD_DIRECTORY / "pinkv-simulator", "--seeds", str(SEED)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    if SYMPTOM in result.stdout:
        return True, f"a node {SYMPTOM} data"
    result.check_returncode()
    return False, "the seed passed"


run_main(run_test)
