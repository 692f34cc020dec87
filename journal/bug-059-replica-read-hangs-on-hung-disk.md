# Bug 59: replica read hangs on hung disk

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** A replica's read of a large collection hangs with its disk.

**Cause, from the tester's report.** Members are loaded before routing, without a deadline.

**Test.** `tests/known_bugs/cases/replica_read_hangs_on_hung_disk.py`, an expected failure.
