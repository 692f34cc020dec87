# Bug 33: a replacement reduces the spread of the voters

Found by an independent tester (model), replication. Open.

**How it shows.** One host's or zone's failure stops the shard while its primary is replaced.

**Cause.** `PlanMembershipChange` counts copies, not hosts or zones.

**Attempt.** `experiments/voter-spread.patch` hands over before it promotes a replacement in the primary's host or zone. It has been neither built nor tested.

**Test.** An expected failure in `tests/known_bugs`.
