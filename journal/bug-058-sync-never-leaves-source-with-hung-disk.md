# Bug 58: sync never leaves source with hung disk

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** A sync waits for ever for a source with a hung disk.

**Cause, from the tester's report.** The upload's heartbeats satisfy the receiver's only timeout.

**Test.** `tests/known_bugs/cases/sync_never_leaves_source_with_hung_disk.py`, an expected failure.
