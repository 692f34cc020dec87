# Bug 259: a shard whose record was lost counted as abandoned

**Found by.** An independent tester (model), recovery and repair. A regression of [bug 248](bug-248-add-shard-reuses-an-id-after-recover-etcd.md).

**Symptom.** After `remove-shard 2`, deleting the record of shard 0 in etcd closed its copies, and `status` advised deleting them.

**Cause.** Every unknown id below any removed one counted as skipped by `recover-etcd`.

**Fix.** Only a removed id of at least 1,000,000 has that meaning, and only for a shard without a placement and a route.

**Test.** `RebuildTest.OrdinaryRemovalAbandonsNoOtherShard`.
