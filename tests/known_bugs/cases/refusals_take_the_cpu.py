"""Target: the goodput at 3.5 times a shard's capacity is 90% of that capacity.

Trigger: 32 multiplexers that send each request in its own packet, to a quarter of a core.
Expected: 90%. Actual: about half or less, because a refused request still costs about a seventh as
much as a served one. The control has 1.05 times the capacity.
"""

import re
import subprocess
import sys

from multi_host_cluster import BUILD_DIRECTORY, run_script


def check_promise(arguments):
    flags = (
        "--scenarios surge --bottleneck cpu --clients multiplexing --shard-size 50MB --seconds 6"
    )
    command = [sys.executable, "bench/sale", *flags.split(), "--build-dir", BUILD_DIRECTORY]
    command += ["--factors", "1.05" if arguments.control else "3.5"]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
    percent = int(re.search(r"goodput is 90% of the capacity \((\d+)%", output)[1])
    return percent < 90, f"the goodput was {percent}% of the capacity"


run_script(check_promise)
