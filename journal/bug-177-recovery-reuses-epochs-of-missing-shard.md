# Bug 177: a shard without an exported copy reused its epochs

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** After `recover-etcd` without any copy of a shard and a later `recover-shard`, the returning nodes erased the 200
abandoned writes.

**Cause.** The epoch gap was added only to a shard with members. `recover-shard` then took an epoch below those of the missing copies, which
therefore looked newer than the recovery.

**Fix.** Every shard's reserved epoch gets the gap.

**Test.** `RebuildTest.ShardWithoutAnExportedCopyGetsTheEpochGap`.

**Cost.** None.
