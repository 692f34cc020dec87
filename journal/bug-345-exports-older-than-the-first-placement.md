# Bug 345: `recover-etcd` named no loss if the exports were older than the first placement

Noticed by a developer (model), and reproduced by a second reader (model). Fixed.

**How it showed.** A node of a new cluster stopped before the shard was placed. Two other nodes served
it, and were lost together with etcd. `recover-etcd --missing-node n2 n3` with the first node's export
exited with 0. The shard started empty, and a counter of 41 answered `INCR` with 1.

**Cause.** Losses were counted from the members and the placement, and the saved records had neither.
`HasNeverServed` was false, but nothing followed from that.

**Fix.** A shard without an exported copy is a loss unless the exports prove that it has never served.
That includes the initial shards that the saved records do not have yet. After `--accept-data-loss`
such a shard stays unavailable, like any other without a copy.

**Not covered.** Nodes that joined after the last save are unknown to the exports. They count only if
`--missing-node` names them.

**Test.** `RebuildTest.ShardThatMayHaveServedSinceTheLastSaveIsALoss`.
