# Bug 559: after `accept-loss` in the source, a promotion dropped that slot's archived writes

Found in unreleased code by an independent tester (model), who tried to break the fix of bug 541. Fixed. A later tester found no loss, but a [doubled wait](bug-569-promotion-waits-twice.md).

**How it showed.** A slot of the source was lost for a minute, so the standby's loads of it failed. The operator accepted the loss, a client wrote to the slot, and the region
was lost. `promote --wait` exited with 0 after 4 s, and the slot had its value from before the loss.

**Cause.** So that a lost slot does not block a promotion, the command accepted a failed load if the slot's snapshot recorded a loss. But `accept-loss` is a record in the log
after that snapshot, and the failure was from before it. The loader was only waiting for its next attempt.

**Fix.** Such a failure is accepted only after the two minutes in which the standby repeats the load. That also covers a slot of which the source has lost only some keys.

**Cost.** A promotion takes two minutes, and needs `--wait`, while the standby has old data for a slot that is lost in the source. Letting the command end the loader's delay would avoid
that, but needs a new request.

**Test.** `SourceRulesScenario.PromotionHasTheWritesAfterAnAcceptedLoss`.
