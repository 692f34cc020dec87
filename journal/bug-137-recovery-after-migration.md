# Bug 137: recovery after migration

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** `recover-shard` from a copy that missed a migration leaves those slots empty.

**Cause, from the tester's report.** No remaining copy of the shard has the import.

**Test.** `tests/known_bugs/cases/recovery_after_migration.py`, an expected failure.
