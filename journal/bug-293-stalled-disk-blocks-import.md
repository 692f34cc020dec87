# Bug 293: a stalled disk blocked every import into an idle shard

Found by an independent tester (model), core. Fixed.

**How it showed.** The file system of one voter of the target was frozen. `migrate` and `restore` of one key still waited after 90 s, with an empty `detail`. With one write per second to that shard, both took 3 s.

**Cause.** Staging waits for each voter until it loses its vote. Demotion and handover depend on log lag, and an idle shard logged nothing before the import's record.

**Fix.** While an import is staged, the primary appends an empty `ShardChange` after 2 s without a record. The usual rules then demote the replica, or hand the primary role over.

**Result.** In the tester's script both commands took 5 to 7 s, in one run with a frozen replica and one with a frozen primary.

**Test.** `HandoffProgressScenario.StalledDiskInAnIdleTargetShardDoesNotBlockIt`.

**Cost.** One log write per 2 s in an idle shard during an import.
A voter whose disk is so slow that the staged files hold up that write now loses its vote in an idle shard too, as it did in one with writes.

**A test that this broke.** `KeepsItsLeaseWhileASlowReplicaStagesTheFiles` kept a replica staging for 65 s with a disk of 42 KB/s, and then found the import logged without it.
The primary gets no signal that tells such a disk from a stalled one. The test now limits that replica's transfer rate to the same figure, with unchanged assertions.
