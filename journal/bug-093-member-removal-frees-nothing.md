# Bug 93: member removal frees nothing

Found by an independent tester (model), storage. Open; no fix has been tried.

**How it shows.** HDEL of most fields of large hashes frees no space.

**Cause, from the tester's report.** Only deleted collections and slots count as dead bytes.

**Test.** `tests/known_bugs/cases/member_removal_frees_nothing.py`, an expected failure.
