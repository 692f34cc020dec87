# Bug 150: recover etcd elects stale learner

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** After `recover-etcd` with one voter missing and one damaged, a stale learner served, and the damaged copy was deleted.

**Cause.** Every exported copy becomes a voter, and the seal rule tolerates lost voters beside the nominal primary. It did not know that
`recover-etcd` had already omitted one copy, or that the nominal primary need not have every write.

**Fix.** `recover-etcd` writes `rebuilt_epoch` and `missing_copy_count` into the shard's record. In that epoch the missing and the
superseded copies together must be fewer than two. Otherwise the shard cannot seal, and `recover-shard` names the loss. This also covers two
damaged copies with none missing, and damage after an accepted loss.

**Rejected.** Making voters only of the copies with the highest exported logs needs no new field. But the export's reading of a log would
have to agree exactly with the node's recovery, and each disagreement would lose writes silently. Verifying the files during the export
misses later damage.

**Limits.** Nodes of version 0.3 ignore the fields and erase them, so the rule holds only where the shard's nodes run 0.4.

**Test.** `AcceptedLossScenario.RebuiltEtcdElectsNoStaleCopyIfOneIsMissingAndOneIsDamaged`, which failed before the change.
`RebuiltEtcdToleratesOneMissingCopyBesideAStaleOne` shows that one missing copy still needs no operator.

**Cost.** A missing learner and a damaged voter now need `recover-shard` too, because the saved roles may be stale.
