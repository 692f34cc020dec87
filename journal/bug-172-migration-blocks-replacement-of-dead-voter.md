# Bug 172: a migration's lease blocks the replacement of a dead remote voter

Found by an independent tester (model), core. A regression of the fix for bug 31.

**How it showed.** The only node on a shard's second host died during a migration, and the operator replaced it. Two shards stayed down until the
migration was cancelled.

**Cause.** Staging waited for the dead voter, which stays until its successor is synced. That sync was queued behind the migration's lease.

**Fix, test and cost.** Those of [bug 51](bug-051-migration-blocks-repair-sync.md): the sync is a repair, because a voter's node is down, and a repair never waits for a migration.
