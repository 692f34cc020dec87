# Bug 129: local copy takes seed port

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** In a local cluster, a copy can take a stopped node's seed port.

**Cause, from the tester's report.** A node's ports are sized for the initial shards.

**Test.** `tests/known_bugs/cases/local_copy_takes_seed_port.py`, an expected failure.
