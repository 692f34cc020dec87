# Bug 79: undeclared keys livelock

Found by an independent tester (model), commands. Open; no fix has been tried.

**How it shows.** Concurrent scripts with undeclared keys can livelock.

**Cause, from the tester's report.** Adding a key fails whenever it has waiters, and each retry becomes one.

**Test.** `tests/known_bugs/cases/undeclared_keys_livelock.py`, an expected failure.
