# Bug 53: uncounted voter after failed demotion

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** If etcd refuses a demotion, a healthy voter stays uncounted.

**Cause, from the tester's report.** The voter is uncounted before the swap, and restored only after a conflict.

**Test.** `tests/known_bugs/cases/uncounted_voter_after_failed_demotion.py`, an expected failure.
