# Bug 297: FLUSHALL and `restore` wrote level 4 beside a drained node of 0.3.0

**Found by** an independent tester (model), operator's tools. The formats are new in 0.4.

**Symptom.** One node of 0.3.0 was drained and left running, and the others were upgraded. After a `restore`, a `replace-node` onto it never synced. After a FLUSHALL, it exited. No data was lost.

**Cause.** The format level ignores drained nodes, but `replace-node` could return such a node to service.

**Fix.** `replace-node` refuses a NEW node below the level that the cluster writes. That covers every level.

**First attempt,** undone. Both commands were refused while an older drained node was not marked as down. An independent tester (model), imports, showed that this blocked a `restore`
for half of `repair-delay` after that node had been stopped, which is worse.

**Test.** `UpgradeScenario.DrainedNodeOfAnOlderReleaseIsNoReplacement` fails without the fix.

**Limit,** by reading. While such a node runs, the upgrade is not recorded, so a new node of 0.3.0 can still join and fail in the same way. `status` warns with `upgrade_incomplete`.

**Cost.** The drained node must be upgraded before it is used again.
