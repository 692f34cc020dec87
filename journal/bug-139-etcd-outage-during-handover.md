# Bug 139: etcd outage during handover

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** An etcd outage that begins inside a planned handover stops the shard.

**Cause, from the tester's report.** The serving primary is sealed between two etcd writes.

**Test.** `tests/known_bugs/cases/etcd_outage_during_handover.py`, an expected failure.
