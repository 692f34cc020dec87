# Bug 112: rebalance rejects own plan

Found by an independent tester (model), migrations. Fixed.

**How it showed.** With four zones, `rebalance` failed at once with "can no longer move".

**Cause.** Moves of one shard can depend on each other, but each was checked against the current placement.

**Fix.** The check applies a shard's earlier moves first, and the scheduler starts them in that order.

**Test.** `BalancingTest.RebalanceRunsMovesThatDependOnEachOther`, which failed before the change.

**Cost.** A shard's later move waits for its earlier one, even if its own target is idle.
