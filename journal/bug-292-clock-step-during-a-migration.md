# Bug 292: a step of the target's clocks during a migration expired the migrated keys

**Found by** an independent tester (model), core. It is a gap in the fix of [bug 265](bug-265-shard-added-during-clock-jump.md).

**Symptom.** The clocks of the target shard's machines stepped forward by a day while a run copied its files, or 5 s before. `migrate` succeeded, and 0 of 1,000 keys with a TTL of an hour were left after 79 s.
The source's clocks were correct throughout.

**Cause.** The times were compared once, before the download. That comparison also takes the last confirmed time, so it passed while the target delayed a step that it was about to follow.

**Fix.** The target repeats the comparison whenever it confirms the migration in etcd, so at most about a second before it prepares. It then also needs a confirmed time of its own.

**A gap.** An independent tester (model), imports, saw an empty `detail` while the source had writes: the failed comparison counted as a broken stream, and each record renewed its retries.
After 15 s of failed comparisons the run now ends with that error.

**Test.** `ClockScenario.MigrationWaitsForATargetWhoseClocksJumpDuringItsRun` covers a delayed and a followed step, and fails without the fix.

**Limit.** A step within that last second counts as one after the handoff: the target follows it after a minute, for all its keys.

**Cost.** One connection and round trip per second while the tail is streamed, outside the hold. No slot moves into a shard whose time is unconfirmed.
