# Bug 566: a standby on 0.5 stopped following once its upgraded source migrated slots

Found in unreleased code by an independent tester (model), who tried to break the fix of [bug 403](bug-403-rollback-of-all-volumes.md). Fixed.

**How it showed.** After the source's upgrade, a shard received slots and later handed some off. The standby then stopped at `malformed encoding of 43 bytes`, with 98 of 200 keys stale. Its `status`
stayed healthy, and `standby promote` failed.

**Cause.** The fix of bug 403 added a field to the migration state, which is in the archived log, and which a follower decodes at each handoff. Format level 6 says only that the *source's* nodes
can read it.

**Fix.** The handoff positions are a shard property, of a kind that 0.5 never reads. Requiring the standby's upgrade first was rejected, because a forgotten one would stall with a healthy `status`.

**Lesson.** Whatever enters the log also reaches other clusters and tools, which no format level covers.

**Cost.** None. Data directories that development builds wrote with that field do not open.

**Tests.** `MissingDataScenario.HandoffPositionLeavesTheMigrationStateAtLevel5`, and the tester's script with a real standby of 0.5, which is not kept because it needs that release's build.
