# Bug 269: `recover-etcd` left a new shard with too few copies

**Found by** an independent tester (model), clients. Version 0.3.0 has it too.

**Symptom.** All nodes were killed within 0.5 s of a shard's first placement, and etcd was rebuilt without one of its nodes. `replace-node --wait` exited with 0, and the shard
kept two copies. Without two of its nodes, `recover-etcd` did not ask for `--accept-data-loss`, and the shard stayed down.

**Cause.** A node saves etcd's records every 500 ms, but creates a copy at once. No export had the placement, so it was built from the exported copies alone,
and no copy counted as missing. The planner replaces the nodes of a placement, but never adds one.

**Fix.** `AddUnsavedPlacements` assumes that the other copies were on the missing nodes, before the checks for a loss. A placement that is still short gets other registered nodes.

**Rejected.** Saving the records before a copy is created. That would not cover the directories of 0.3.0, and a failed save would block a repair.

**Limit.** The saved records must name three usable nodes. They may not in a cluster that is itself less than 0.5 s old.

**Tests.** `RebuildTest.UnsavedPlacementGetsThreeNodes` and `UnsavedPlacementWithTwoMissingNodesIsALoss`. Both fail without the fix.

**Cost.** None.
