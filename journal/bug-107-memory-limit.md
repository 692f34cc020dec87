# Bug 107: memory limit

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** Thousands of queued requests of 60 KB hold twice `memory`.

**Cause, from the tester's report.** Buffers under 64 KiB are never refused.

**Test.** `tests/known_bugs/cases/memory_limit.py`, an expected failure.
