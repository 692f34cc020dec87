# Bug 428: a repeated promotion opens outdated slots

Found by an independent tester (model) of outside contracts, from a design review. `promote --force`
was interrupted after its mark, and the source then had a gap. The repetition skipped the checks,
because the mark existed, and opened slots without 100 of 100 writes that the source still had.

A repetition now repeats every check, and `--force` needs the retirement of every slot, which an
outdated one lacks.

That exposed a second fault. The standby knew of a retirement only if its present primary had read
that one record. A load from a later snapshot skips it, so the command could never have succeeded.
Logging the change again was rejected, because it holds the slots and clears the clients' caches.
The archive's cursor now has the retired slots, twice a second.

Cost: a field of level 6. With a source of version 0.5, a standby that has missed the record needs
that source stopped, and `promote` without `--force`. Test:
`PromotionScenario.RepetitionWaitsForSlotsThatAreOutdatedSinceTheMark`.

The tester's script cut the source off before the first command, which now refuses before its mark.
`repeated_promotion_opens_outdated_slots.py` cuts it off at the mark, and still fails on 0.5.
