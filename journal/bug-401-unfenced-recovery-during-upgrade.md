# Bug 401: during an upgrade, `recover-shard` gave two primaries

**Found by** an independent tester (model), upgrades and recovery, on real processes.

**Symptom.** One node still ran version 0.4. A primary and a replica were cut off, and the operator
recovered the shard. Both primaries acknowledged INCR on one key for as long as the partition lasted.

**Cause.** A primary below format level 5 has no lease. `FindNodesToFence` concluded that there was
nothing to wait for, and so also skipped its refusal.

**Fix.** The command [no longer relies on the lease](bug-402-paused-primary-outlives-recovery.md), so
the same rule holds at every level. Testing the cluster's level would have missed an upgrade that ends
during the partition.

**Cost.** A disk can be declared lost only at level 5. With two silent voters, the operator therefore
first drains their nodes and upgrades the others, as the refusal says.

**Test.** `RecoveryFenceScenario.RecoveryIsRefusedWhileTwoVotersAreCutOffDuringAnUpgrade`.
