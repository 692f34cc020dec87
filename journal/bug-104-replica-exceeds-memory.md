# Bug 104: replica exceeds memory

Found by an independent tester (model), stress.

**How it showed.** Nodes with two replicas stayed at 230 MiB with `memory` at 160 MiB.

**Cause.** A primary checked only its own node's indexes, and a replica must apply every committed record.

**Fix.** A node whose indexes are at their limit reports that in the acknowledgements of its replicas. A primary with a voter on such a node refuses growth, and names the node.
Pausing the replica's stream instead would withhold the deletions that free it. The first version used a flag in etcd, which caused [bug 209](bug-209-memory-flag-outlives-data.md).

**Test.** `ReplicaMemoryScenario.FullReplicaStopsTheGrowthOfItsShardUntilKeysAreDeleted`. In the tester's script no node ends above 134 MiB.

**Cost.** The voter with the least free memory limits its shard. `StreamAck` has one more optional field at format level 4.

**Not covered.** A disconnected replica reports nothing. A learner's flag does not count, so that a sync to a small node cannot stop writes; it counts from the promotion on.
Nothing checks before a full sync that the copy fits.
