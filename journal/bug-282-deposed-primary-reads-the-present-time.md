# Bug 282: a deposed primary combined its old data with the present time

**Found by** an independent tester (model), clocks. The fix of [bug 253](bug-253-pipeline-outlives-clock-check.md) caused it.

**Symptom.** A primary was cut off within a pipeline that had passed its clock check. Its successor replaced a lock that had 9,250 ms left. The old primary then
answered PTTL with values down to 7,850, which that key never had, in 12 of 12 trials.

**Cause.** The check's round counted as the read's confirmation. That orders the read at the check, but the read takes its time later.

**Fix.** A read whose result depends on the time needs a round after it. Other reads have the same result at the check, and still need none.

**Test.** `StoppedClockScenario.DeposedPrimaryDoesNotCombineItsOldDataWithThePresentTime` fails without the fix. Its first version read 3 s after the cut instead of 1.5 s, and passed either way.

**Cost.** TTL and similar reads can take two rounds beside a TTL write. It was not timed.
