# Bug 209: an emptied shard refuses writes while etcd is down

Found by an independent tester (model), clients and memory. The fix of [bug 104](bug-104-replica-exceeds-memory.md) caused it.

**How it showed.** The nodes reached the index limit, etcd stopped, and FLUSHALL emptied the shard. Every SET still failed for a replica's memory, for the whole 45 s of the run.

**Cause.** A full node set a flag in its etcd record, and could not clear it without etcd.

**Fix.** The flag is gone from etcd. A replica reports its node's state in each `StreamAck`, and the primary asks its connected voters' last ones.
Ignoring the etcd flag during an outage would have let the shard outgrow a full replica then. Keeping it for disconnected replicas would let a dead one stop an emptied shard.

**Test.** `ReplicaMemoryScenario.GrowthStopsAndResumesWithoutEtcd`.

**Cost.** `StreamAck` has one more optional field, sent only while it is true and only to a primary of format level 4. A shard grows while its full replica is disconnected,
and for up to 0.5 s after a failover; that replica then exceeds its limit by the growth.

**Without the fix.** With the state passed through the node's etcd record, that test fails only because growth does not stop, so
`GrowthResumesIfEtcdFailsWhileTheReplicaIsFull` was added, whose SET after FLUSHALL is refused.
