# Bug 193: rebalance needs a checkpoint

Found by an independent tester (model), etcd and handovers. A regression from the fix of bug 111. Fixed.

**How it showed.** After a migration, `rebalance` and `remove-shard` failed with "cannot measure shard" while a shard's disks were full.

**Cause.** The measurement waited for a new checkpoint, which waited for disk space.

**Fix.** The wait ends when the checkpoint reports that it lacks space. The primary logs a warning and measures the old checkpoint.

**Rejected.** Using the old checkpoint after any timeout: a slow checkpoint would bring bug 111 back.

**Test.** `RebalanceScenario.FullDisksDoNotPreventAPlanAfterAMigration` failed before the change. In the tester's script the dry run took 1 s.

**Cost.** On a full disk, slots that were imported since the last checkpoint weigh nothing, as in 0.3.0.
