# Bug 110: cancelled migration hands off

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** A cancelled migration can still hand off.

**Cause, from the tester's report.** The runner notices a cancellation only at its next progress write.

**Test.** `tests/known_bugs/cases/cancelled_migration_hands_off.py`, an expected failure.
