# Bug 113: failover target loses its other primary

Found by an independent tester (model), replication. Fixed.

**How it showed.** After a `failover` in an old cluster, the planner at once moved the target's other primary away.

**Cause.** The planner measured the age of the shard's record, which a pin does not change.

**Fix.** It also counts from the last failover to the primary's node, including one that is still running.

**Rejected.** The age of the pin: a second failover to the same node does not change it.

**Test.** `RebalanceScenario.FailoverKeepsTheOtherPrimaryOfItsTarget`.

**Cost.** None.
