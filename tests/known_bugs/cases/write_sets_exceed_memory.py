"""The uncommitted writes of running transactions are not charged to any node-wide limit.

Promises: O7, C11, C22 (Lua stays within `memory`).

Trigger: 8 scripts each SET a value of 100 KB 1,900 times, which is below the 192 MiB of one
transaction, and then loop until the time limit rolls them back. A port runs up to 64 at once.
Control: each SETs it 19 times.

Expected: the peak resident size stays below `--memory 512MiB`.
Actual: it rises by 181 MiB per script, for 5 s.
"""

from guard_support import check_memory_limit, run_check
from verdict import IS_CONTROL

SCRIPT = """
local value = ('x'):rep(1e5)
for index = 1, tonumber(ARGV[1]) do redis.call('SET', KEYS[1], value) end
while true do end
"""
WRITE_COUNT = 19 if IS_CONTROL else 1900
PIPELINES = [[("EVAL", SCRIPT, 1, f"key{index}", WRITE_COUNT)] for index in range(8)]

run_check(lambda: check_memory_limit(PIPELINES))
