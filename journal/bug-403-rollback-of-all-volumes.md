# Bug 403: after a restore of all volumes, migrated slots had no owner

**Found by** an independent tester (model), upgrades and recovery, on real processes.

**Symptom.** All volumes were restored from one snapshot, and slots had migrated since. The source
deleted the only instance of those slots, the target answered `TRYAGAIN` without end, `status` was
healthy, and `recover-shard` saw nothing to recover.

**Cause.** Three untrusted replies satisfy the seal rule, and nothing compared the winning log with
etcd. The source then repaired its ownership as after an accepted loss, and the target, which had
none, did not.

**Fix.** etcd has two facts that were committed before it got them: the active epoch, and the address
of the shard's route. If the highest sealed log lacks either, the election fails and says so. Without
a primary nothing is deleted, and `status` is unhealthy. `recover-shard` applies the same function, so
it now offers the recovery. Its existing rules keep the source's directory for a salvage, and make the
target's slots lost ones.

The epoch of a recovery is in no log, and a recovery resets the address, so both are exempt then.

| Option (reasoned) | Verdict |
| --- | --- |
| Only an unhealthy condition | The source would still delete the slots |
| Let the target adopt them as empty | Lost keys would read as absent |

**Cost.** After a restore of all volumes, each shard that has had an election or a migration since
needs `recover-shard`. Until then its voters keep trying, and each attempt reserves an epoch in etcd.

**Between the two publications.** The target publishes first. A source that stopped before its own
publication left no address in etcd, so after the rollback it still dropped the slots. The handoff's
reply now has the source's commit position. The target logs it with the activation and publishes it with
its claim, and it counts like the source's own address while both routes claim the slots. That needs
format level 6, and no further request or commit.

| Option (reasoned) | Verdict |
| --- | --- |
| The source publishes first | The slots' new route would wait for the source, and for its failover |
| The target raises the source's address in the same transaction | Concurrent migrations of one source would conflict |
| The position stays in the target's memory | A failover before its publication would lose it |
| The elected source refuses to drop | It cannot tell a rollback from a recovery, and `recover-shard` would see nothing to recover |

**Remainder.** A rollback over plain writes leaves no trace in etcd. No fix is possible while etcd stays
off the data path: the volumes and etcd are then in the state of a cluster that lost power at the snapshot,
which must start.

**Tests.** `MissingDataScenario.RollbackOfAllVolumesToBeforeAMigrationStopsBothShards`,
`RollbackOverAMigrationThatOnlyItsTargetHasPublishedStopsTheSource` and
`RollbackOfAllVolumesToBeforeAFailoverStopsTheShard`.
