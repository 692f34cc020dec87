# Bug 283: one request's timeout refused a later write on another slot

**Found by** an independent tester (model), clocks. The fix of [bug 256](bug-256-clock-check-exceeds-timeout.md) caused it.

**Symptom.** With a quorum but no confirmed time, a TTL timed out, and the next EXEC of the pipeline got `TRYAGAIN` in 20 of 40 trials, although it needed no time.

**Cause.** Consecutive requests share one deadline, so the EXEC's clock check had no time for its round trip.

**Fix.** A check that inherits a deadline may exceed it by 500 ms. All such checks share that extension.

**Rejected.** A minimum timeout for each check: without a quorum, a pipeline over many slots would wait once per slot.

**Test.** `StoppedClockScenario.TimeoutOfOneSlotLeavesTimeForTheClockCheckOfTheNext` fails without the fix.

**Cost.** Without a quorum, a pipeline's later refusals come up to 500 ms later.
