# Bug 104: replica exceeds memory

Found by an independent tester (model), stress.

**How it showed.** Nodes with two replicas stayed at 230 MiB with `memory` at 160 MiB.

**Cause.** A primary checked only its own node's indexes, and a replica must apply every committed record.

**Fix.** A node whose indexes are at their limit sets `is_memory_full` in its etcd record. A primary with a voter on such a node refuses growth, and names the node.
Pausing the replica's stream instead would withhold the deletions that free it.

**Test.** `ReplicaMemoryScenario.FullReplicaStopsTheGrowthOfItsShardUntilKeysAreDeleted`. In the tester's script no node ends above 134 MiB.

**Cost.** The voter with the least free memory limits its shard. The record has one more optional field, which older versions ignore.

**Not covered.** The flag does not travel during an etcd outage. A learner's flag does not count, so that a sync to a small node cannot stop writes; it counts from the promotion on.
Nothing checks before a full sync that the copy fits.
