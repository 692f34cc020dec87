# Bug 196: a cancelled migration kept the slots of a recovered shard unserved

Found by an independent tester (model), damage and recovery. The fix of bug 180 caused it. Fixed.

**How it showed.** A migration was cancelled at 40% of its download. Later its target shard was lost and its source was recovered. The source
redirected the slots to the target indefinitely, and `status` called it healthy.

**Cause.** `recover-shard` took every retained migration that had not succeeded for one that may have handed off, and only the target's
primary could deny that.

**Fix.** The target gives that answer in advance. Once its primary has seen a migration cancelled or failed, has no pending import, holds
none of its slots unpublished, and has confirmed its epoch, it stores the epoch in the operation's `epoch`. `recover-shard` ignores such a
migration. While a recovered shard waits for a target, it raises the unhealthy condition `recovered_slots_unserved`.

**Rejected.** `bytes_done` is reported every 500 ms, so it does not exclude a handoff. A mark before the handoff would be missing with a
target of version 0.3, and its absence would then permit bug 180's loss.

**Limits.** The slots still wait for the target if it was lost before it had stored the mark, or ran version 0.3 until then.

**Test.** `LostHandoffScenario.RecoveredSourceServesTheSlotOfAMigrationCancelledBeforeItsHandoff`. The test of bug 180 still passes, and now
also expects the condition. The tester's script holds.

**Cost.** One etcd write per cancelled or failed migration. The record has no new field.
