# Bug 152: after `recover-etcd`, a stale shard served slots that had left it

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** The survivor had missed a migration out of its shard. Until the intact owner had a primary, it served old values, and
acknowledged writes that it then dropped.

**Cause.** The recovery discarded all claims, which were the only evidence of the later generation.

**Fix.** A saved claim ([bug 24](bug-024-ownerless-slots-after-etcd-recovery.md)) may be outdated, but it still proves that every lower
generation is. Before its first request, a new primary logs a handoff of such slots to the saved owner. That stops serving them, but keeps
their data until the owner claims them, and the source takes them back if the owner has lost the import.

**Failed attempt.** The first fix dropped the slots at once. An independent tester (model), recovery, showed that it deleted the last
instance of 100 keys when both shards had missed the migration, which 0.3.0 survived. The target now also adopts only slots that no shard
claims in any generation. `RebuiltEtcdKeepsTheSourcesKeysIfBothShardsHaveLostTheMigration` covers that.

**Rejected.** Making the shard wait until every other one has published would also stop its undisputed slots.

**What remains.** Nodes save the records every 500 ms. A handoff that no exported node had saved leaves no evidence.

**Test.** `LostHandoffScenario.RebuiltEtcdStopsAFormerOwnerBeforeTheNewOneIsUp`.

**Cost.** None beyond that of bug 24.
