"""Promise C16: a long command lets commands on other keys run.

Trigger: a script adds 60 MiB of members and runs until its time limit, while ZADDs on
another key fill the memtable. Expected: those ZADDs proceed. Actual: they wait until the script
ends. The control's script adds 10 members.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from multi_host_cluster import MultiHostCluster, run_script

SCRIPT = """
local prefix = string.rep('m', 4096)
for first = 1, tonumber(ARGV[1]), 10 do
  local pairs = {}
  for index = 0, 9 do pairs[2 * index + 1], pairs[2 * index + 2] = 0, prefix .. (first + index) end
  redis.call('ZADD', KEYS[1], unpack(pairs))
end
while true do end
"""


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--memory": "128MiB"}) as cluster:
        client = cluster.create_client(timeout=30)
        member_count = 10 if arguments.control else 15_000

        def execute_script(key):
            cluster.create_client(timeout=30).execute_command("EVAL", SCRIPT, 1, key, member_count)

        latencies = []
        with ThreadPoolExecutor() as pool:
            script = pool.submit(execute_script, "first")
            while not script.done():
                pairs = [part for index in range(5000) for part in (0, f"{len(latencies)}:{index}")]
                start_time = time.monotonic()
                client.execute_command("ZADD", "other", *pairs)
                latencies.append(time.monotonic() - start_time)
        if "time limit" not in str(script.exception()):
            raise RuntimeError(f"the script ended with {script.exception()!r}")
        return max(latencies) > 1.5, f"the slowest ZADD took {max(latencies):.1f} s"


run_script(check_promise)
