# Bug 302: an exported empty copy kept other shards from serving

Found by an independent tester (model), operator's tools. Fixed. Never released.

**How it showed.** Two nodes were lost, a third restarted on an emptied disk, and then etcd was lost. After `recover-etcd --accept-data-loss`, a shard with an intact copy answered `TRYAGAIN` for all its slots.

**Cause.** The empty copy became the only voter of its shard, and could never be elected. A shard that has accepted a loss waits until every shard with a voter has published its slots.

**Fix.** If the exports prove that every prospective voter of a shard is empty or seeding ([bug 301](bug-301-new-shard-never-serves-after-recover-etcd.md)), the shard gets no voter,
like one without an exported copy. That requires `--accept-data-loss`, and its epoch is raised so that no copy initializes itself. The other shards then raise their generations above any that it may hold.
Beside a copy that may be complete, an incomplete one remains a voter.

**Test.** `IncompleteCopiesTest.ShardThatHasServedGetsNoVoter` and the four cases that prevent the bootstrap fail without the fix. The tester's script holds.

**Limit,** by reading. If a shard's only exported copy is unreadable, or an empty one was exported by 0.3.0, the others still wait for it. Pass that node as `--missing-node` to avoid that, at the price of its other copies.

**Cost.** None beyond that of bug 301.
