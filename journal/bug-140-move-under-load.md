# Bug 140: move under load

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** Writes that outrun a sync revoke it again and again.

**Cause, from the tester's report.** The log that the lease needs grows faster than the transfer.

**Test.** `tests/known_bugs/cases/move_under_load.py`, an expected failure.
