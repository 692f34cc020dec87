# Bug 541: a promotion opens outdated slots while their load is delayed

Found by an independent tester (model) of the operator's tools. A slot of the source was lost for a
minute, so the standby's loads failed, and their delay grew to a minute. The slot was restored,
written and archived, and then the region was lost. `promote --wait` opened it with its old data.

The command took "not loading" for "nothing to load". The first fix of bug 429 kept that fault on
purpose: it exempted slots whose last load had failed, so that a lost slot could not block a
promotion. But that failure may be from before the archive's newest snapshot.

Such a slot is now behind like any other. With `--wait`, the command outlasts the loader's delay,
and fails with the load's error after two minutes. `--force --accept-data-loss` opens the slots with
their old data.

That broke the fix of bug 526, as its test showed: a slot that was still lost in the source blocked
the promotion again. A failed load is now accepted if the snapshot of the slot's latest state
records its loss. That record also lists slots with only some lost keys, so such a slot whose load
is being delayed opens with its old data, and the command's warning.

Cost: a slot that cannot be loaded needs that flag, and one that can may delay the promotion by a
minute. Test: `PromotionScenario.WaitsForALoadThatHasFailed`.

That exemption reopened this bug for a loss that the log had ended. [Bug 559](bug-559-promotion-skips-an-accepted-loss.md) has its correction, which also covers that remainder.
