# Bug 190: an abandoned copy confirmed a handoff

Found by an independent tester (model), etcd and handovers. Fixed. It came with the fix of bug 54; 0.3.0 does not have it.

**How it showed.** `recover-shard` restarted a source from a replica that had missed a handoff, and the source acknowledged writes to those slots. The target could not reach that primary, and asked
a returning replica instead. It activated the slots, and the writes were lost.

**Cause.** The first fix checked that no recovery had happened since its view, but not that the answering copy had survived an earlier one. Such a copy registers as a learner.

**Fix.** Only voters are asked. A recovery leaves one voter, and every later one has its history.

**A lead that was checked by reading.** `recover-etcd` makes every copy a voter, which could undo this fix. But it leaves an abandoned copy a learner, and the first
election recovers the highest log of all voters, which has every handoff that one of them has applied. A source whose remaining copies all lack the handoff is
[bug 180](bug-180-unpublished-activation-erases-writes-after-recovery.md).

**Test.** `LostHandoffScenario.LearnerDoesNotConfirmAHandoff`.

**Cost.** None.
