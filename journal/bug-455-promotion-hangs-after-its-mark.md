# Bug 455: a promotion waits for ever after its mark

Found by an independent tester (model) of outside contracts, from a design review. The standby's
nodes lost the store just as the mark was written. The command still ran after 75 s, and both
clusters refused writes.

The wait after the mark had no deadline, even without `--wait`. It now fails after 10 s. Each error
says whether the archive is marked, which cluster takes writes, and the ways on. Opening the slots
at the deadline would lose writes.

Cost: none. Test: `PromotionScenario.FailsInTimeIfTheStandbyLosesTheStoreAtTheMark`.
