# Bug 78: large field rotates memtables

Found by an independent tester (model), indexes. Open; no fix has been tried.

**How it shows.** One HSET whose last value is large deposes the primaries of its event loop.

**Cause, from the tester's report.** The check for a cheap memtable rotation counts staged records, not bytes.

**Test.** `tests/known_bugs/cases/large_field_rotates_memtables.py`, an expected failure.
