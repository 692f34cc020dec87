# Bug 163: migration keeps premature loss marker

Found by an independent tester (model), damage. Open; no fix has been tried.

**How it shows.** If two copies of a value are damaged and the third is down, a migration makes the loss permanent.

**Cause, from the tester's report.** The slot moves with a loss marker, and the returning copy drops its intact value with the slot.

**Test.** `tests/known_bugs/cases/migration_keeps_premature_loss_marker.py`, an expected failure.
