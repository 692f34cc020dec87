# Bug 287: etcd got no clock vote after a pause had been corrected

**Found by** an independent tester (model), histories. The last fix of [bug 199](bug-199-etcd-votes-twice.md) caused it.

**Symptom.** One replica was down, and the other's clock was 60 s ahead. The primary paused for 2 s with its clocks, and was then corrected. TTL writes got `TRYAGAIN` for the 40 s that were watched.

**Cause.** Only an agreement of the two clocks ended the suspicion of a pause, and these two had never agreed.

**Fix.** It also ends when their offset returns to its value before the pause.

**Test.** `ClockConfirmationScenario.EtcdVotesAgainOnceAPausedClockIsCorrected` fails without the fix.

**Cost.** None.
