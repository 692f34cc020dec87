# Bug 109: range removal refused

Found by an independent tester (model), storage. Open; no fix has been tried.

**How it shows.** A large ZREMRANGEBY* is refused at the memory limit.

**Cause, from the tester's report.** It rebuilds the set, which counts as adding data.

**Test.** `tests/known_bugs/cases/range_removal_refused.py`, an expected failure.
