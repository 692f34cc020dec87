# Bug 131: etcd bumped snapshot accepted

Found by an independent tester (model), external contracts. Fixed.

**How it showed.** An old etcd snapshot with a bumped revision was accepted, and keys became unreachable.

**Cause.** The rollback check compared only the header's revision and the shard records that still existed.

**Fix.** A node keeps the last view that it accepted, and refuses one in which the cluster record or any node, shard, placement or route has
a lower revision, a shard is missing without having been removed, or a reserved epoch has fallen. The last catches a restored record that a
stale node has rewritten.

**A second cause.** With only that check, the case still failed in 5 of 6 runs under load: a resumed replica reserved an epoch in the
restored etcd before its node had listed the records, deposed the primary, and could not activate.

**Failed attempt.** A node read the newest record that it knew before each write, but only while its watch was broken. An independent tester (model),
damage and recovery, still saw the script fail in 4 of 20 runs: the reservation can be sent before the node notices the break.

**Its fix.** Every transaction carries the condition that this record has at least the revision that the node has seen, so etcd itself refuses the write.
If a shard's removal has deleted the record, the cluster record stands in for it. A transaction that has no room for another condition, which only the planner's
largest steps reach, reads the record first.

**Test.** `ForeignEtcdScenario.RestoredEtcdIsDetectedByAnyOlderOrMissingRecord`, which failed before the change.
`NoWriteReachesARestoredEtcdBeforeTheNextListing` and `NoWriteReachesARestoredEtcdBeforeTheWatchBreaks` cover the second cause.

**Cost.** One lookup per record for each new view and each write, one more condition per write, and one more read after a conflict; not measured.
