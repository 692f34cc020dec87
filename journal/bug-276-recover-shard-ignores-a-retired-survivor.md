# Bug 276: `recover-shard` asked for a second node although two ran

**Found by** an independent tester (model), operator tools. Version 0.3.0 has it too.

**Symptom.** Two machines of a shard failed during `replace-node` of its third. With no further node, the recovery failed with "requires a second running node".

**Cause.** It counted only the nodes of the placement, which no longer had the survivor's, and a retired node is never selected.

**Fix.** If fewer than two running nodes would be placed, the survivor's node replaces a dead one. That ends the replacement as failed.

**Rejected.** Always placing the survivor: with spare nodes, that would undo a replacement that can still finish.

**Test.** `ShardRecoveryTest.SurvivorOnARetiredNodeCountsAsARunningCopy`, which fails without the fix.

**Cost.** The operator repeats `replace-node` once there are nodes for it.
