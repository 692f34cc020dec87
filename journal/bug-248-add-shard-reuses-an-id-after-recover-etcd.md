# Bug 248: after `recover-etcd`, `add-shard` reused an id and erased later writes

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** The only exported node had missed an `add-shard` and a migration. The missing nodes returned, and clients rewrote 2,000 keys. After
the next `add-shard`, 1,000 had their old values again.

**Cause.** The new shard took the id of the one that the exports lacked. An old copy won its first election, and published claims of a higher
generation.

**Fix.** A recovery that accepts a loss with missing nodes records one removed shard id: the seconds since 2026, at least 1,000,000. New ids lie above
it, and every unknown id below it counts as removed. Such a copy is closed, is never deleted, and is ignored by later recoveries.

**Failed attempt.** Listing the next 256 ids as removed passed the script, but a second recovery from the same records would have handed out id 257
again.

**Test.** `RebuildTest.AcceptedLossReservesTheIdsOfUnknownShards`.

**Cost.** Later shards have ids of eight or more digits. The cluster record gets version 2, so nodes of 0.3.0, which would reuse the ids, cannot join.
Two such recoveries are ordered by the clock, as in bug 250.

**Without the fix.** That test fails without the reserved id, but passes without the changes to the planner and to the retained copies, so
`LostHandoffScenario.NewShardsDoNotReuseAnIdThatRebuiltEtcdLacked` and `CopiesOfAShardThatRebuiltEtcdLackedAreRetained` were added, which
then get a skipped id and find the copies deleted.
