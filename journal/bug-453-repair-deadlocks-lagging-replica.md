# Bug 453: a repair deadlocks a replica that catches up

Found by an independent tester (model), storage engine. Open; no fix has been attempted.

**How it shows.** While a replica replays a backlog, one bit flips in each of a few new range files.
It never applies another record and is not replaced, so the shard keeps two voters. A restart ended
it once. [Bug 529](bug-529-unapplied-voter-wins-election.md) can turn this into an outage.

**Suspected cause,** from reading. `CountMerges` counts runs that await repair as merges, and four
of those stop all merges. At 24 runs the applier waits for a merge, while the repair waits for the
applier to reach the peer's address.

**Proposed fix.** Waiting runs should not count as merges, and the applier should continue while a
repair needs it.

**Tempting, but wrong** (reasoned). A longer `kApplyTimeout` does not break the cycle.

**Test.** `tests/known_bugs/cases/repair_deadlocks_lagging_replica.py`, an expected failure that may
miss, because it depends on timing or load.
