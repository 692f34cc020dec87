# Bug 200: a paused machine's clock won a tie

**Found by** an independent tester (model), request records.

**Symptom.** With no third machine, a VM was paused for 10 s together with its clocks. The shard adopted its time: keys expired late, and a lock 5 s early once the third node was back.
The third fix of bug 14 introduced this.

**Cause.** The running copy discarded its extrapolation after 4 s without evidence. The paused one had seen no gap, and its single extrapolation decided.

**Fix.** A reading says whether its extrapolation ended for lack of evidence. Such an extrapolation still contradicts another, which makes the tie a dispute.

**Rejected** (reasoned). Letting every interrupted extrapolation contradict: the readings are the same after a jump of both clocks, where the unjumped machine must decide.

**Test.** `ClockConfirmationScenario.ClockThatStoodStillDoesNotBreakATie`, whose error was 10 s before.

**Cost.** One field in a reading, at level 4. Without a third machine, requests that need the time get `TRYAGAIN` until the paused clock is corrected.

**Second fix.** Another independent tester (model), scripts and clocks, stalled the running copy for 0.8 s during the pause, and the paused clock won again. The stall had ended the extrapolation,
so the whole difference of 10 s passed for a jump of that copy's clocks. A jump is at most as large as the gap that its copy measured. A reading now has the sum of those gaps since the last confirmation,
and a larger difference is a dispute. `ClockConfirmationScenario.ShortStallDoesNotDecideForAClockThatStoodStill` fails without it.

**Third fix.** The paused clock still won if the running copy stalled for the whole pause, or restarted during it. Those readings equal the ones after a jump of that copy's
clocks, or after its start with a wrong clock, so no rule can choose between them. The option rejected above was therefore right: every interrupted extrapolation now contradicts,
and so does the wall clock of a machine that has none. The sum of the gaps is gone from the reading. `LongStallOrRestartDoesNotDecideForAClockThatStoodStill` had an error of 10 s in all four cases before.

**Its cost.** Without a third machine, a jump of both clocks of a machine, or a restart with a wrong clock, now also leaves the time unconfirmed until that clock is corrected.
