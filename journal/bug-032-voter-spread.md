# Bug 32: a replacement reduces the spread of the voters

Found by an independent tester (model), replication. Open.

**How it shows.** One host's or zone's failure stops the shard after two concurrent replacements.

**Cause.** `PlanMembershipChange` counts copies, not hosts or zones.

**Attempt.** `experiments/voter-spread.patch` keeps a replaced copy while its removal would cost a host or zone. It has been neither built nor tested.

**Test.** An expected failure in `tests/known_bugs`.
