# Bug 227: a few seconds without writes lowered the minimum rate of pacing

Found by an independent tester (model), recovery and pacing. A regression from the fix of [bug 140](bug-140-move-under-load.md), never released.

**How it showed.** A sync at 100 kB/s rightly did not pace 910 writes/s. After the writers had stopped for 12 s, the shard accepted 7 writes/s, with 17 minutes of the sync left.

**Cause.** The minimum came from a peak rate that decays within about 5 s. The source keeps requesting a refused limit, so the first idle interval admitted it.
A gap between two paced attempts had the same effect, because the peak was then the paced rate.

**Fix.** The minimum comes from the highest rate since the first request. It is measured anew only after a minute without a request.

**Test.** `SyncLimitsScenario.IdleIntervalDoesNotLowerTheMinimumPacedRate`.

**Cost.** If the write rate falls for good, but still outruns the sync, pacing begins only in the next round, after its pause of 10 minutes.
The minimum does not reflect writes that ended over 5 s before the first request, but is never below 32 KiB/s.
