# Bug 16: deadlines were wrong for 200 ms after most clocks returned

**Found by** an independent tester (model), migration.

**Symptom.** All clocks jumped by 90 days and returned, the primary's first. `SET EXAT now+3600` then answered OK and stored nothing, and `PX 500` lasted 90 days.

**Cause.** The primary learns of its peers' steps by polling, every 200 ms.

**Fix.** A short jump is [no longer followed](bug-015-short-jump-of-most-clocks.md). After a followed one, and while the primary's own clock is wrong, the
time is provisional: a transaction that uses it waits before its commit for a vote on readings requested after its start, and runs again if the time has stepped.

**Test.** `ClockConfirmationScenario.DeadlinesWorkAsSoonAsMostClocksHaveReturned`, with both directions, and the primary returning first or not at all.

**Cost.** One more round trip for each command that sets or reports a TTL, also within a pipeline, for 60 times the step's size and at most an hour.

**Rejected.** A step counter in acknowledgements arrives after the write is in the log. An announcement by the peer only shortens the window. A vote
for every TTL at all times would slow the main workload for good.

**The first fix was incomplete.** An independent tester (model), clocks, restarted the primary during an accepted jump, after which it expected no return.

**Second fix.** At format level 4 a clock reading carries the time before the step and the remaining timeout, and a copy without an expectation adopts them. A flag alone was
rejected: it would not survive a rolling restart, or else never end. Test: `RestartedCopiesExpectTheReturnOfMostClocks`.

**Third fix.** No return is expected if the jump lasted over an hour, or all copies started during it. A developer (model) then returned the replicas' clocks first, and `SET EXAT` again stored nothing.
Since [bug 201](bug-201-paused-primary-uses-outdated-time.md#second-fix), an acknowledgement precedes every such write. At level 4 it says whether the replica's wall clock is over a second off,
which makes the primary's time provisional for 4 s. Test: `UnexpectedReturnOfTheReplicasClocksDeletesNoNewKey`.

**Its cost.** While one replica's clock is over a second off, each TTL command waits for a vote of its own. With a replica an hour ahead, `session` on 4 connections with pipelines of 64
fell from 9,400 to 12,000 writes/s to 1,600 to 2,600, in three alternating runs on an overloaded machine. If that replica paused, TTL writes stalled for 2 s (fixed as [bug 255](bug-255-ttl-write-waits-for-paused-replica.md)).
