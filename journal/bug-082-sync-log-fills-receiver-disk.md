# Bug 82: sync log fills receiver disk

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** A slow sync fills its receiver's disk with log, and then stalls.

**Cause, from the tester's report.** No cap counts a syncing copy's log, and a full disk pauses its stream.

**Test.** `tests/known_bugs/cases/sync_log_fills_receiver_disk.py`, an expected failure.
