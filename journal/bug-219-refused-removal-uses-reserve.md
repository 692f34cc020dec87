# Bug 219: with full replicas, one refused range removal blocks later removals

Found by an independent tester (model), clients and memory. The fix of [bug 109](bug-109-range-removal-refused.md) caused it.

**How it showed.** A sorted set of 1.8 million members filled both replicas' disks. After a refused ZREMRANGEBYRANK of 120,000, one of 10,000 was refused too, for the rest of the run.

**Cause.** Full replicas accept a fixed amount of log for removals and expiry changes. The copy of the remaining members counted as a removal, and failed only when it had used all of that.

**Fix.** While the primary or its replicas are full, the command first sums the sizes of the remaining members, and fails before it logs anything if they do not fit.
Refusing every copy, as 0.3.0 did, would also refuse the removal of almost all members, which frees the most.

**Test.** `MemoryLimitTest.RangeRemovalThatFullReplicasCannotStoreLogsNothing`.

**Cost.** One more read of the remaining members, up to the amount that fits, and only on full disks.

**Not covered.** The amount is not renewed while the replicas stay full, because the primary does not know their free space. A copy during which they become full can still use it up.
