# Bug 48: replica refetches imports forever

Found by an independent tester (model), scale. Open; no fix has been tried.

**How it shows.** A replica that missed a migration above 4 GiB never catches up.

**Cause, from the tester's report.** It appends a message only when all its imports are present, and drops one while it fetches the next.

**Test.** `tests/known_bugs/cases/replica_refetches_imports_forever.py`, an expected failure.
