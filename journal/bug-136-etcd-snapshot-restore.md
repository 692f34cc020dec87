# Bug 136: etcd snapshot restore

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** Nodes that were down since an etcd snapshot accept it, and can elect a second primary.

**Cause, from the tester's report.** What they see is a legal history in which one primary was destroyed.

**Test.** `tests/known_bugs/cases/etcd_snapshot_restore.py`, an expected failure.
