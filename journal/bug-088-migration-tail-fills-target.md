# Bug 88: migration tail fills target

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** A migration can fill the target's disks, and take that shard down.

**Cause, from the tester's report.** Tail records are appended without a check of the reserve.

**Test.** `tests/known_bugs/cases/migration_tail_fills_target.py`, an expected failure.
