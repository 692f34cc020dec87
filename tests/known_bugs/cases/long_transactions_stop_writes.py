"""Promise C16: a long command lets commands on other keys run.

Trigger: two scripts each add 30 MiB of members and run until their time limit, while ZADDs on
another key fill the memtable. Expected: those ZADDs proceed. Actual: they wait until a script
ends. The control's scripts add 10 members.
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
        member_count = 10 if arguments.control else 7_500

        def execute_script(key):
            cluster.create_client(timeout=30).execute_command("EVAL", SCRIPT, 1, key, member_count)

        latencies = []
        with ThreadPoolExecutor() as pool:
            scripts = [pool.submit(execute_script, key) for key in ("first", "second")]
            while not all(script.done() for script in scripts):
                pairs = [part for index in range(5000) for part in (0, f"{len(latencies)}:{index}")]
                start_time = time.monotonic()
                client.execute_command("ZADD", "other", *pairs)
                latencies.append(time.monotonic() - start_time)
        for script in scripts:
            if "time limit" not in str(script.exception()):
                raise RuntimeError(f"a script ended with {script.exception()!r}")
        return max(latencies) > 1.5, f"the slowest ZADD took {max(latencies):.1f} s"


run_script(check_promise)
