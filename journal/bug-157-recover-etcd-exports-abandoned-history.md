# Bug 157: recover etcd exports abandoned history

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** A backup right after `recover-etcd` saved writes that an earlier `recover-shard` had abandoned.

**Cause.** Every exported copy became a voter. Backups, migrations and repairs read any voter's checkpoint, because a voter's committed log
is a prefix of the shard's. An abandoned copy breaks that.

**Fix.** `export-metadata` records the epoch at the end of each log. A copy that ends before the shard's `recovery_epoch`, and that the
saved record does not list as a voter, has acknowledged nothing since the recovery. It becomes a learner, and is then retained like any
returning copy.

**Rejected.** An epoch in a backup's minimum cut would protect only backups. Judging by the node's own saved records fails if it ran for a
moment after the recovery.

**Limits.** An export that version 0.3 wrote has no epochs, so its copies still become voters.

**Test.** `BalancingTest.RebuildMakesNoVoterOfACopyThatARecoveryHasAbandoned`.

**Cost.** An export reads each copy's log after its checkpoint. Version 0.3 cannot read the new exports.
