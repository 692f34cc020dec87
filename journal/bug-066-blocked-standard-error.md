# Bug 66: blocked standard error

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** A blocked standard error hangs the node.

**Cause, from the tester's report.** The event loops write log lines synchronously under one mutex.

**Test.** `tests/known_bugs/cases/blocked_standard_error.py`, an expected failure.
