# Bug 57: old primary with hung disk holds clients

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** A former primary with a hung disk neither answers nor redirects.

**Cause, from the tester's report.** Its stream blocks on the successor's first append, so it never learns of the activation.

**Test.** `tests/known_bugs/cases/old_primary_with_hung_disk_holds_clients.py`, an expected failure.
