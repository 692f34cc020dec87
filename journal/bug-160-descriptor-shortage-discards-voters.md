# Bug 160: descriptor shortage discards voters

Found by an independent tester (model), replication and migrations. Open; no fix has been tried.

**How it shows.** If all nodes of a shard lack descriptors for 90 s, intact copies are marked as damaged, and the shard can stay down.

**Cause, from the tester's report.** EMFILE counts as a disk error. The guard against discarding a second voter reads a view that changes too late when all copies fail in step.

**Test.** `tests/known_bugs/cases/descriptor_shortage_discards_voters.py`, an expected failure.
