# Bug 106: write sets exceed memory

Found by an independent tester (model), guards. Open; no fix has been tried.

**How it shows.** Large transactions, RESTORE, `cjson.decode` and reads of large fields exceed `memory`.

**Cause, from the tester's report.** Their allocations are not reserved.

**Test.** `tests/known_bugs/cases/write_sets_exceed_memory.py`, an expected failure.
