# Bug 154: old node erases recovery epoch

Found by an independent tester (model), operator tools. Open; no fix has been tried.

**How it shows.** A 0.2.0 node erases the record of a `recover-shard`, so returning nodes destroy the abandoned writes.

**Cause, from the tester's report.** That release rewrites the shard's record without `recovery_epoch`.

**Test.** `tests/known_bugs/cases/old_node_erases_recovery_epoch.py`, an expected failure.
