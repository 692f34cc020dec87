# Bug 62: etcd authentication storm

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** With etcd authentication, a zone failure starts a retry storm that keeps shards down.

**Cause, from the tester's report.** Each event loop logs in by itself, and all expired tokens are renewed at once.

**Test.** `tests/known_bugs/cases/etcd_authentication_storm.py`, an expected failure.
