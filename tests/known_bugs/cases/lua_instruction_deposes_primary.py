"""One step of the Lua virtual machine can take seconds, although the heap is small.

Promises: C21 (heartbeats stay on time under any load), C22 (Lua causes no failover), C19 (5 s).

Trigger, default: a keyless EVAL_RO fills a table with numbers that have the same hash in Lua 5.1,
so that one rehash takes quadratic time. With --weak-tables: 20,000 weak tables share a `__mode`
string of 4 MiB, which the atomic phase of the collector searches once per table.
Control: distinct hashes, or a `__mode` of one byte.

Expected: a reply, or a limit error, and no failover.
Actual: the event loop stops for 1.6 to 2.5 s, and the primary is deposed.
"""

import sys

from guard_support import MIB, check_primary_keeps_role, run_check
from verdict import IS_CONTROL

REHASH_SCRIPT = """
local entries, factor = {}, tonumber(ARGV[1])
for index = 1, 32769 do entries[(2^20 + index) * 2^32 + 2^31 + factor * index] = true end
"""
WEAK_TABLE_SCRIPT = """
local metatable, tables = {__mode = ('x'):rep(ARGV[1]) .. 'k'}, {}
for index = 1, 2e4 do tables[index] = setmetatable({}, metatable) end
for index = 1, 1e6 do local garbage = {} end
"""
if "--weak-tables" in sys.argv:
    COMMAND = ("EVAL_RO", WEAK_TABLE_SCRIPT, 0, 0 if IS_CONTROL else 4 * MIB)
else:
    COMMAND = ("EVAL_RO", REHASH_SCRIPT, 0, 1 if IS_CONTROL else -1)

run_check(lambda: check_primary_keeps_role(COMMAND))
