# Bug 89: expire fills disk

Found by an independent tester (model), storage. Open; no fix has been tried.

**How it shows.** On a full disk, EXPIRE and member removals use up the reserve; then DEL fails and the shard stops.

**Cause, from the tester's report.** They count as adding no data, and are admitted without limit.

**Test.** `tests/known_bugs/cases/expire_fills_disk.py`, an expected failure.
