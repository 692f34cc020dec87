# Bug 125: overlapping range damage counted as lost

**Found by.** Independent tester (model), stress.

**Symptom.** One copy was damaged in an old run, another in a newer run over the same keys, and the third disk was lost. The members
of the overlap were marked as lost, although each was intact somewhere.

**Cause.** A repair needed one copy that could read the whole interval.

**Fix.** A copy with damage sends the members that it can prove: those whose newest readable entry no damaged newer block can override,
according to that block's Bloom filter. A copy whose damaged blocks lie within the interval also knows its member count, from the weights
in their index. The requester advances both sets to one log address and unites them. If the count matches, no member is missing.

**Rejected.** Combining one copy's old runs with another's new ones: copies cut their runs at different addresses, and runs do not record them.

**Test.** `DamageScenario.OverlappingDamageInRunsOfDifferentAgeLosesNothing`.

**Still open in part.** The interval is still marked as lost if a filter has a false positive for one of its members (0.01% or 1% for
each), if the damaged blocks overlap only partly, so that neither copy knows the count, or if both are in a sorted set's ordering by
score, which has no filter. `tests/known_bugs/cases/overlapping_range_damage.py` showed the bug with a hash, which now passes, and shows the last case.
