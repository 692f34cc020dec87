# Bug 119: restore refuses redis 8

Found by an independent tester (model), commands. Open; no fix has been tried.

**How it shows.** RESTORE refuses every DUMP payload of Redis 8.8.

**Cause, from the tester's report.** The newest accepted payload version is 13, and that release writes 14.

**Test.** `tests/known_bugs/cases/restore_refuses_redis_8.py`, an expected failure.
