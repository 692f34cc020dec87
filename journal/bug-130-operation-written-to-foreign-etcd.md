# Bug 130: operation written to foreign etcd

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** A node can write an operation into a foreign etcd.

**Cause, from the tester's report.** That transaction has no condition on the cluster record.

**Test.** `tests/known_bugs/cases/operation_written_to_foreign_etcd.py`, an expected failure.
