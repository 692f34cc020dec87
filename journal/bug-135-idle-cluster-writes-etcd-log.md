# Bug 135: idle cluster writes etcd log

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** Idle nodes append to the log of an authenticated etcd 3.5.

**Cause, from the tester's report.** The health check falls back to a write transaction.

**Test.** `tests/known_bugs/cases/idle_cluster_writes_etcd_log.py`, an expected failure.
