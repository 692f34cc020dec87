# Bug 81: hash scan is quadratic

Found by an independent tester (model), indexes. Open; no fix has been tried.

**How it shows.** HKEYS of a hash with large values reads a hundred times its size.

**Cause, from the tester's report.** The scan starts again by rank after each 256 KiB.

**Test.** `tests/known_bugs/cases/hash_scan_is_quadratic.py`, an expected failure.
