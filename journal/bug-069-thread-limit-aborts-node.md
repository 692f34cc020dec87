# Bug 69: thread limit aborts node

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** A node aborts at its task limit.

**Cause, from the tester's report.** A failure to start a thread is not handled.

**Test.** `tests/known_bugs/cases/thread_limit_aborts_node.py`, an expected failure.
