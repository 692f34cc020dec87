# Bug 84: verify exceeds cap

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** `verify` keeps files far beyond the lease cap.

**Cause, from the tester's report.** It holds a checkpoint without a lease.

**Test.** `tests/known_bugs/cases/verify_exceeds_cap.py`, an expected failure.
