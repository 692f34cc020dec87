# Bug 97: backup hangs on full replica

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** `backup` hangs if its source's disk fills.

**Cause, from the tester's report.** Only a stalled applier is detected, not a stalled checkpoint.

**Test.** `tests/known_bugs/cases/backup_hangs_on_full_replica.py`, an expected failure.
