# Bug 87: revoked migration loses age

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** A migration whose lease is revoked loses its priority.

**Cause, from the tester's report.** Each attempt has a new id, by which the lease's age is kept.

**Test.** `tests/known_bugs/cases/revoked_migration_loses_age.py`, an expected failure.
