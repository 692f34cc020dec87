# Bug 56: candidate with hung disk blocks elections

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** A candidate with a hung disk blocks every election.

**Cause, from the tester's report.** It seals the others, and then waits for its own log without a timeout.

**Test.** `tests/known_bugs/cases/candidate_with_hung_disk_blocks_elections.py`, an expected failure.
