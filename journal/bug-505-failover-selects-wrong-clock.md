# Bug 505: `failover` selects the node with a wrong clock, and fails without a cause

Found by an independent tester (model), clocks. Open; no fix has been attempted.

**How it shows.** A node whose clock is 5 s off has handed over its primaries. `failover` without
`--to-node` selects it, and fails after 30 s without naming the clock, although the other replica is
suitable.

**Suspected cause,** from reading. `ListFailoverCandidates` sorts only by the number of primaries,
and `RequestTakeovers` silently skips a node with a wrong clock.

**Proposed fix.** Skipping such candidates, and refusing an explicit one with that cause.

**Tempting, but wrong** (reasoned). If the handover were forced, the node would hand the role back
at once.

**Test.** `tests/known_bugs/cases/failover_selects_wrong_clock.py`, an expected failure that may
miss, because it depends on timing or load.
