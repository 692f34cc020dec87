# Bug 542: a restart revoked leases while another copy opened

Found by an independent tester (model), core, from an earlier tester's lead. Fixed.

**How it showed.** A node restarted, and one of its copies took 3 to 12 s longer to open than another. The open copy revoked a log lease of 24 MiB under a cap of 25 GiB.
During an outage of the object store, a rolling restart so left a gap in the archive. A node that was down needed a full sync.

**Cause.** A copy reads its leases after its indexes, so until then its charge was unknown, and no other charge on the node could rise. A checkpoint waits 2 s for room,
and then revokes its own leases.

**Fix.** As soon as a copy has read its manifest, the size of its other files bounds its charge. The node's charges may rise beside those bounds.

**Rejected, by reasoning.** The size of the directory is no use as a bound: a shard is larger than the cap. Waiting for the copy would stop the others' checkpoints, and so their writes.

**What remains.** The bound includes the live log, so a cap of a few segments behaves as before. So does a node with a copy whose manifest cannot be read.

**Test.** `ClosedCopyBudgetTest.ChargesRiseBesideTheBoundOfAnUnreadCopy`, and `RestartLeaseTest.OpeningCopyLeavesRoomForTheLeasesOfOthers`.
