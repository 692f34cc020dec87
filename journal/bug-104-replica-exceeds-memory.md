# Bug 104: replica exceeds memory

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** Replicas can stay above `memory`.

**Cause, from the tester's report.** Only the primary's node is checked.

**Test.** `tests/known_bugs/cases/replica_exceeds_memory.py`, an expected failure.
