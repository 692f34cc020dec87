"""A redis.call on declared keys takes (keys of the call) x (declared keys) time, in one loop step.

Promises: C21 (heartbeats stay on time under any load), C22 (Lua causes no failover), C16.

Trigger: EVAL_RO with 500,000 declared keys, which calls EXISTS on them in batches of 5,000.
Control: the same keys in one EXISTS request.

Expected: a reply, or the script time limit, and no failover.
Actual: the event loop stops for about 2 s for each batch, and the primary is deposed.
"""

from guard_support import check_primary_keeps_role, run_check
from verdict import IS_CONTROL

SCRIPT = """
local count = 0
for last = #KEYS, 1, -5000 do
  count = count + redis.call('EXISTS', unpack(KEYS, math.max(last - 4999, 1), last))
end
return count
"""
KEYS = [f"{{a}}{index}" for index in range(500_000)]
COMMAND = ("EXISTS", *KEYS) if IS_CONTROL else ("EVAL_RO", SCRIPT, len(KEYS), *KEYS)

run_check(lambda: check_primary_keeps_role(COMMAND))
