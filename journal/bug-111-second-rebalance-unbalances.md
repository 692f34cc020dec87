# Bug 111: second rebalance unbalances

Found by an independent tester (model), migrations. Fixed.

**How it showed.** A second `rebalance` moved a third of the data again, and unbalanced the cluster.

**Cause.** Weights came from the last checkpoint, in which imported slots were missing.

**Fix.** A primary whose migration state has changed since its checkpoint takes a new one before it measures its slots. That covers restores
too.

**Test.** `RebalanceScenario.ImportedSlotsHaveTheirWeightBeforeTheNextCheckpoint`.

**Cost.** A `rebalance`, `remove-shard` or dry run soon after a migration causes a checkpoint, and fails if that takes more than about 9 s;
repeat it then.

The fix caused [bug 193](bug-193-rebalance-needs-checkpoint.md).
