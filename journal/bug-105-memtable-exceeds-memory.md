# Bug 105: memtable exceeds memory

Found by an independent tester (model), storage. Open; no fix has been tried.

**How it shows.** Concurrent ZADDs of many members take three times `memory`.

**Cause, from the tester's report.** The memtable never rotates while many records are staged.

**Test.** `tests/known_bugs/cases/memtable_exceeds_memory.py`, an expected failure.
