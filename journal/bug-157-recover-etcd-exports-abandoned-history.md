# Bug 157: recover etcd exports abandoned history

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** A backup right after `recover-etcd` can save writes that an earlier `recover-shard` abandoned.

**Cause, from the tester's report.** The abandoned copy becomes a voter, and a backup's minimum cut is an address without an epoch.

**Test.** `tests/known_bugs/cases/recover_etcd_exports_abandoned_history.py`, an expected failure.
