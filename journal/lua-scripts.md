# Lua scripts on an event loop

## Problem

`redis.call` may have to wait for the disk, also below `pcall`. A busy script shares its thread with heartbeats, and
400 ms of silence starts an election. Lua 5.1 cannot yield across `pcall`, a metamethod or a C callback.

## Options (reasoned, not measured)

| Option | Result |
| --- | --- |
| Lua coroutines, with `pcall` rebuilt from nested coroutines | Cannot preempt a `table.sort` comparator, a `gsub` callback or a metamethod |
| Restart the script after each cache miss | Quadratic for a script that reads many cold members; does nothing for busy scripts |
| A thread per script | Two wake-ups per `redis.call`, and no determinism in the simulator |
| **A fiber per interpreter** | Suspends anywhere with a register switch, on Debian's unmodified library |

A count hook leaves the fiber every 8,192 instructions. A script that exceeds a limit is never resumed and its interpreter
is destroyed, so `pcall` cannot swallow the limit. Its writes are only a write set until the commit, so SCRIPT KILL works
after a write too. The fiber uses Boost's `fcontext` directly: `boost::context::fiber` unwinds with an exception on
destruction, which would pass through Lua's C frames.

## What the hook does not see

- Pattern matching backtracks inside one C call: `.-.-.-.-.-b` on 5,000 bytes takes about 10^19 steps. A bound computed
  from the pattern would refuse ordinary patterns, so the four pattern functions are reimplemented with a work counter.
  10,000 random cases give Valkey's results, error texts included.
- One instruction can copy or compare the largest string. The hook interval shrinks as the largest allocation grows, which
  limits a step to roughly 256 MiB of traversal. That is tens of milliseconds, far above the usual step.
- cjson allocates outside the Lua heap, and a table that refers twice to its child encodes to 2^depth bytes. The size is
  first estimated in Lua, where the hook runs.

The hook now reads the clock, and the libraries have preemption points too: see [the command audit](command-audit.md).

## Slow instructions

The bound on one instruction was wrong ([bug 77](bug-077-lua-instruction-deposes-primary.md)): a rehash of colliding keys takes seconds and calls nothing. Patching Lua would give up Debian's library.
So once a script has been preempted, each of its steps runs under a timer, whose signal handler leaves the fiber after 10 ms. The simulator has no timer.

The handler does so only in code that touches nothing but that Lua state. The allocator and the functions that use the request or cjson's buffers clear a flag, and the program counter must not be in another shared library.
An interrupted state cannot be closed, so an abandoned script runs on, in steps, to the next such function or hook.

Any allocation can start the collector, also in those functions, and its search of weak tables has no useful bound. A check in `setmetatable` would miss a later change of `__mode`. That field is therefore ignored.

## Isolation

Valkey patches Lua to have read-only tables. Here scripts see empty views with a protected metatable. `rawset` and
`table.insert` can still write to a view, so each view is checked for emptiness after a script, and a modified interpreter
is discarded. That avoids both a new state per script and a list of every function that writes raw.

## Undeclared keys

Locks are deadlock-free because a transaction requests them all at once. An undeclared key is therefore locked only if it
is free; otherwise the transaction restarts. It also restarts if the key has expired since the transaction's fixed time,
or if the script depends on that time and another transaction has used the key since ([bug 121](bug-121-lua-differs-from-valkey.md)).

## Wrong guess

Errors first included the script's SHA-1. The differential test showed that Valkey 9.1 omits it; that was its only finding.
