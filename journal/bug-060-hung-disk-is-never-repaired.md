# Bug 60: hung disk is never repaired

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** A node with a hung disk is never repaired, and `/health` is 200.

**Cause, from the tester's report.** The disk test starts only after an error, and has no timeout.

**Test.** `tests/known_bugs/cases/hung_disk_is_never_repaired.py`, an expected failure.
