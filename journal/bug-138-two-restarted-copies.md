# Bug 138: two restarted copies

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** After two copies restart together, the shard waits for the third.

**Cause, from the tester's report.** That state cannot be told from one in which a disk was rolled back.

**Test.** `tests/known_bugs/cases/two_restarted_copies.py`, an expected failure.
