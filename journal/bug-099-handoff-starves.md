# Bug 99: handoff starves

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** Overlapping commands of a second each starve a handoff.

**Cause, from the tester's report.** The hold is capped while transactions run, and new ones start between holds.

**Test.** `tests/known_bugs/cases/handoff_starves.py`, an expected failure.
