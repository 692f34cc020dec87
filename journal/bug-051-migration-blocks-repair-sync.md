# Bug 51: a migration and the repair syncs wait for each other

Found by an independent tester (model), simulator seeds.

**How it showed.** Two shards stayed down with all nodes up: a migration at 100%, and four syncs queued behind its lease.

**Cause.** Staging waits for a lost voter, while its renewed lease keeps that voter's sync queued. Admission and revocation went by age alone.

**First attempt.** A target that has had a superseded voter for 5 s releases its lease. That missed a voter that is dead but not superseded
([bug 172](bug-172-migration-blocks-replacement-of-dead-voter.md)). It stays, because a source of 0.3.0 has no other remedy.

**Fix.** The source ranks a repair's lease above those of migrations, backups and other syncs: it never queues behind them, and is revoked after them.
Requests already carried their work class, so no message changes. A sync is a repair if the shard has fewer working voters than placed copies.
Superseded voters, voters on nodes that are down, and the syncing copy itself no longer count as working.

**Test.** `LeasePriorityTest.RepairIsQueuedOnlyBehindRepairs` and `OlderMigrationIsRevokedBeforeARepair`, and fixed seed 147.

**Cost.** A repair can get a running migration revoked. A repair that [cannot finish](bug-140-move-under-load.md) keeps other transfers from that node queued.
