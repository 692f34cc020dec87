# Bug 95: full replica blocks rebalance

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** One full node blocks every copy move of `rebalance`.

**Cause, from the tester's report.** Its demoted replicas count as a running repair.

**Test.** `tests/known_bugs/cases/full_replica_blocks_rebalance.py`, an expected failure.
