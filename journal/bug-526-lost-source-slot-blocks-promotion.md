# Bug 526: one lost slot in the source made a standby impossible to promote

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** One slot of the source was lost at `standby start`. The other 16,383 were current, but
every form of `promote` refused, and the standby stayed read-only.

**Cause.** The loader omits a lost slot, because older data is better than none. It did so even where
the standby had no data, so the slot never got a position, and the standby stayed `loading`.

**Fix.** Such a slot becomes lost on the standby too, with an outdated position. A promotion treats it
like any outdated slot that cannot be loaded, and a repair of the source replaces it. Opening it as
empty would be a wrong answer.

**Cost.** The standby has none of the keys that the lost slot still has in the source.

**Remainder,** from reading. A slot whose first load fails for another lasting cause, such as a damaged
snapshot object, still prevents the promotion.

**Test.** `SourceRulesScenario.LostSlotOfTheSourceIsLostOnTheStandbyUntilItsRepair`.
