# Bug 61: intermittent disk errors are never repaired

Found by an independent tester (model), simulator seeds. Open; no fix has been tried.

**How it shows.** A disk with intermittent errors is never repaired or reported.

**Cause, from the tester's report.** A failed disk test resets the copy's failure count, and a passed one ends the disk's.

**Test.** `tests/known_bugs/cases/intermittent_disk_errors_are_never_repaired.py`, an expected failure.
