# Bug 172: a migration's lease blocks the replacement of a dead remote voter

Found by an independent tester (model), core. A regression of the fix for bug 31.

**How it showed.** The only node on a shard's second host died during a migration, and the operator replaced it. Two shards stayed down until the
migration was cancelled.

**Cause.** Staging waited for the dead voter, which stays until its successor is synced. That sync was queued behind the migration's lease.

**Failed attempt.** [Ranking repairs first](bug-051-migration-blocks-repair-sync.md), with a voter on a node that is marked down as the sign of a repair. The tester's script still
showed the bug: the dead node was not marked within its 75 s.

**Fix.** A lease that has only been renewed for 5 s delays no admission, whatever its holder waits for. It keeps its rank for revocations, so a
migration whose replicas stage slowly is not revoked for the transfers that this admits.

**Test.** `LeasePriorityTest.LeaseThatIsOnlyRenewedDelaysNoAdmission`.

**Cost.** A transfer that is admitted beside such a lease may be revoked when that migration goes on.
