# Bug 258: the refusal of `recover-etcd` hid a definite loss behind a possible one

**Found by.** An independent tester (model), recovery and repair. A regression of [bug 249](bug-249-recover-etcd-from-replaced-copies.md).

**Symptom.** The error said only that shard 0 might have moved. An operator who knew better passed `--accept-data-loss`, which abandoned 1,000 writes of shard 1.

**Cause.** The check returned at the first shard, but the flag covers all.

**Fix.** The error has a line for each loss.

**Test.** `RebuildTest.RefusalNamesTheLossOfEveryShard`.
