# Bug 553: `recover-shard` through a seed of 0.5 gave two primaries

**Found by** an independent tester (model), storage, on real processes. It was a remainder of
[bug 402](bug-402-paused-primary-outlives-recovery.md).

**Symptom.** All nodes but the seed were upgraded, and two voters were paused with their clocks. The
recovery began after 35 s. Once they resumed, both primaries acknowledged INCR.

**Cause.** The seed runs the recovery, and the command refused only a seed below format level 5. The
test of that refusal was deleted when the previous release became 0.5.

**Fix.** The command requires that the seed's build has level 6. The cluster's level may be lower.

**Cost.** During the upgrade, `--seed` must name an upgraded node.

**Remainder.** The command of 0.5 with a seed of 0.5 runs no new code, and still has bug 402.

**Test.** `test_recover_shard_refuses_a_seed_of_the_previous_release` in `test_upgrade.py`.
