# Bug 125: overlapping range damage

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** Overlapping damage on two copies counts as lost, although each member is intact somewhere.

**Cause, from the tester's report.** A repair needs one peer that can read the whole damaged range.

**Test.** `tests/known_bugs/cases/overlapping_range_damage.py`, an expected failure.
