# Bug 569: with a slot that the source had lost, a promotion took four minutes instead of two

Found in unreleased code by an independent tester (model), who tried to break the fix of [bug 559](bug-559-promotion-skips-an-accepted-loss.md). Fixed; no tester has tried to break this fix.

**How it showed.** The source had lost slots for which the standby had old data, and then died. `standby promote --wait` took 244 s in 2 of 2 runs, with the right data.

**Cause.** The promotion catches up before and after it writes its mark, and each pass repeated the failed loads for two minutes.

**Fix.** Both passes share that time, unless the archive has advanced meanwhile. Sharing it always would bring back bug 559 for an `accept-loss` that is archived between the passes.

**Cost.** None.

**Test.** `SourceRulesScenario.PromotionWaitsOnlyOnceForALostSlot`, which takes 244 s of virtual time without the change.
