# Bug 118: node redis fails in rolling restart

Found by an independent tester (model), commands. Open; no fix has been tried.

**How it shows.** node-redis fails reads in a rolling restart.

**Cause, from the tester's report.** A stopping node leaves the topology while reads are in flight, and the client destroys those connections.

**Test.** `tests/known_bugs/cases/node_redis_fails_in_rolling_restart.py`, an expected failure.
