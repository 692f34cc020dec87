# Bug 91: full replica gets no deletions

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** A replica with a full disk stays demoted after FLUSHALL.

**Cause, from the tester's report.** Its stream is paused, so it never receives the deletion.

**Test.** `tests/known_bugs/cases/full_replica_gets_no_deletions.py`, an expected failure.
