"""Promise: an overloaded shard answers what it can, and refuses the rest with TRYAGAIN.

Trigger: 200 clients without a timeout each call, in a loop, a script on a key of their own. Alone
it takes 100 ms. Expected: the shard completes about 10 scripts per second; the others wait or get
TRYAGAIN. Actual: 64 scripts share the loop, and their limit of 5 s counts each other's time and the
wait for an interpreter. So nearly all fail with an ERR after using the CPU. The control has 10
clients.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.resp import Connection, ReplyError
from multi_host_cluster import MultiHostCluster, run_script

DURATION_SECONDS = 20
# TIME is fixed within a script, so the duration of the script is set by an iteration count.
SLOW_SCRIPT = """
local sum = 0
for index = 1, tonumber(ARGV[1]) do sum = sum + index % 7 end
return redis.call('INCRBY', KEYS[1], ARGV[2])
"""


def calibrate_iteration_count(address, duration_seconds):
    """Returns the iteration count for which SLOW_SCRIPT runs for about `duration_seconds`."""
    sample_count = 10_000_000
    with Connection(address) as connection:
        start_time = time.monotonic()
        connection.execute_command("EVAL", SLOW_SCRIPT, 1, "calibration", sample_count, 1)
        return int(sample_count * duration_seconds / (time.monotonic() - start_time))


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        address = cluster.get_primary(0)["address"]
        iteration_count = calibrate_iteration_count(address, arguments.script_seconds)

        def call_script(index, deadline):
            outcomes = Counter()
            with Connection(address, timeout=120) as connection:
                while time.monotonic() < deadline:
                    try:
                        connection.execute_command(
                            "EVAL", SLOW_SCRIPT, 1, f"key:{index}", iteration_count, 1
                        )
                        outcomes["OK"] += 1
                    except ReplyError as error:
                        outcomes[str(error)] += 1
            return outcomes

        def run_clients(client_count, duration_seconds):
            """Returns the successes per second, and the count of each outcome."""
            start_time = time.monotonic()
            deadlines = [start_time + duration_seconds] * client_count
            with ThreadPoolExecutor(client_count) as executor:
                outcomes = sum(executor.map(call_script, range(client_count), deadlines), Counter())
            return outcomes["OK"] / (time.monotonic() - start_time), dict(outcomes)

        capacity, _ = run_clients(2, 5)
        client_count = 10 if arguments.control else arguments.client_count
        goodput, outcomes = run_clients(client_count, DURATION_SECONDS)
    return goodput < 0.25 * capacity, (
        f"2 clients completed {capacity:.1f} scripts per second, and {client_count} clients "
        f"{goodput:.1f}: {outcomes}"
    )


def add_arguments(parser):
    parser.add_argument("--client-count", type=int, default=200)
    parser.add_argument("--script-seconds", type=float, default=0.1)


run_script(check_promise, add_arguments)
