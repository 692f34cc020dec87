# Bug 150: recover etcd elects stale learner

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** After `recover-etcd` with one voter missing and one damaged, a stale learner serves, and the damaged copy is deleted.

**Cause, from the tester's report.** Every exported copy becomes a voter, so the seal rule no longer knows which pair acknowledged the writes.

**Test.** `tests/known_bugs/cases/recover_etcd_elects_stale_learner.py`, an expected failure.
