# Bug 98: verify hangs on full replica

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** `verify` hangs if a replica's disk fills.

**Cause, from the tester's report.** The digest waits for a checkpoint that cannot be written.

**Test.** `tests/known_bugs/cases/verify_hangs_on_full_replica.py`, an expected failure.
