# Bug 113: failover target loses its other primary

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** `failover` does not keep the target's other primaries there.

**Cause, from the tester's report.** The planner measures the age of the shard record, which a pin does not change.

**Test.** `tests/known_bugs/cases/failover_target_loses_its_other_primary.py`, an expected failure.
