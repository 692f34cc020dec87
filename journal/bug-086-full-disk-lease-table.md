# Bug 86: full disk lease table

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** On a full disk, a restart ends every lease.

**Cause, from the tester's report.** The lease table is removed when it cannot be replaced.

**Test.** `tests/known_bugs/cases/full_disk_lease_table.py`, an expected failure.
