# Bug 101: primary without etcd cannot be replaced

Found by an independent tester (model), replication. Open; no fix has been tried.

**How it shows.** `replace-node` never ends for a primary that cannot reach etcd.

**Cause, from the tester's report.** Only the primary streams to learners and hands over, from its own stale view.

**Test.** `tests/known_bugs/cases/primary_without_etcd_cannot_be_replaced.py`, an expected failure.
