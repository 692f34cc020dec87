# Bug 302: an exported empty copy kept other shards from serving

Found by an independent tester (model), operator's tools. Fixed. Never released.

**How it showed.** Two nodes were lost, a third restarted on an emptied disk, and then etcd was lost. After `recover-etcd --accept-data-loss`, a shard with an intact copy answered `TRYAGAIN` for all its slots.

**Cause.** The empty copy became the only voter of its shard, and could never be elected. A shard that has accepted a loss waits until every shard with a voter has published its slots.

**Fix.** If the exports prove that every prospective voter of a shard is empty or seeding ([bug 301](bug-301-new-shard-never-serves-after-recover-etcd.md)), the shard gets no voter,
like one without an exported copy. That requires `--accept-data-loss`, and its epoch is raised so that no copy initializes itself. The other shards then raise their generations above any that it may hold.
Beside a copy that may be complete, an incomplete one remains a voter.

**Test.** `IncompleteCopiesTest.ShardThatHasServedGetsNoVoter` and the four cases that prevent the bootstrap fail without the fix. The tester's script holds.

**A gap.** An independent tester (model), damage, showed the same wait if the only exported copy is unreadable: it must stay a voter, and closes at its start. A shard whose loss `recover-etcd` has accepted
now counts as voterless once all its voters are superseded. Without that acceptance the others still wait, because a salvage could bring back slots that they would have taken.
`test_unreadable_last_copy_of_one_shard_does_not_block_another` fails without this.

**Cost.** None beyond that of bug 301.
