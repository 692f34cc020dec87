# Bug 108: side map memory leak

Found by an independent tester (model), storage. Open; no fix has been tried.

**How it shows.** Deleted keys with far deadlines keep their memory, so an empty shard can refuse SET.

**Cause, from the tester's report.** The key table's side maps never shrink.

**Test.** `tests/known_bugs/cases/side_map_memory_leak.py`, an expected failure.
