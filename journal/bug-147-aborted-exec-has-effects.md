# Bug 147: aborted exec has effects

Found by an independent tester (model), clients and commands. Open; no fix has been tried.

**How it shows.** An EXEC that returns null may have run its server commands, such as SCRIPT FLUSH.

**Cause, from the tester's report.** They run at once, and the second check of the watched keys rolls back only data.

**Test.** `tests/known_bugs/cases/aborted_exec_has_effects.py`, an expected failure.
