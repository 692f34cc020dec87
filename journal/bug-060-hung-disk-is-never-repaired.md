# Bug 60: a node with a hung disk was never repaired

- **Found by** an independent tester (model), replication.
- **Symptom.** The shard stayed at two voters beside a spare node, and `/health` was 200.
- **Cause.** The disk test started only after an error and had no timeout. Publishing the node's flags also waited for `statvfs`.
- **Fix.** An operation that is pending for 10 s raises the unhealthy condition `disk_stalled` and counts as a failed test, so `disk_failed` follows after `repair-delay`.
  The test and `statvfs` have timeouts.
- **Test.** `HungDiskScenario.CopyMovesAfterTheRepairDelay`.
- **Cost.** One call to each event loop per second.
