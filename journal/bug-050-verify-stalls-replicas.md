# Bug 50: verify stalls replicas

Found by an independent tester (model), scale. Open; no fix has been tried.

**How it shows.** `verify` can fail on a healthy shard, and delay a failover by 17 s.

**Cause, from the tester's report.** The applier stops at the digest record until a running checkpoint ends.

**Test.** `tests/known_bugs/cases/verify_stalls_replicas.py`, an expected failure.
