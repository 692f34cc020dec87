# Bug 85: sync source deleted under its lease

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** During two replacements, a sync's source is deleted under its lease.

**Cause, from the tester's report.** Closing and deleting a removed copy ignore its checkpoint leases.

**Test.** `tests/known_bugs/cases/sync_source_deleted_under_its_lease.py`, an expected failure.
