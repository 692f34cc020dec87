# Bug 131: etcd bumped snapshot accepted

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** An old etcd snapshot with a bumped revision is accepted, and keys become unreachable.

**Cause, from the tester's report.** The rollback check compares only the header's revision and the shard records that still exist.

**Test.** `tests/known_bugs/cases/etcd_bumped_snapshot_accepted.py`, an expected failure.
