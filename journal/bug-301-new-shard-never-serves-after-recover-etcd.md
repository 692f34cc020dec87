# Bug 301: a shard that was being created never served after `recover-etcd`

Found by an independent tester (model), operator's tools. Fixed. Version 0.3.0 has it too.

**How it showed.** etcd was lost after the nodes had created the directories of a new shard, and before they had initialized the copies. After `recover-etcd` the shard
waited for a primary for good. Every shard that had ever accepted a loss waited for it and answered `TRYAGAIN`; that part was never released.

**Cause.** Every exported copy became a voter of a high epoch. A copy initializes itself only in epoch 0, and only a complete copy can be elected.

**Fix.** An export now says whether each copy is uninitialized or seeding, and which shards have a retained copy. Only an intact manifest, or a directory without
any file of the store, counts as proof; an unreadable copy and an export of 0.3.0 are treated as before. The shard keeps epoch 0 and bootstraps if the saved epoch is 0, all its exported copies
are uninitialized, no node retains a copy with a log, and at most one node is unverified: missing, not exported, without saved records, or exported by 0.3.0. Serving takes a log on two nodes,
so such a shard has never served. Any other shard without a complete copy is a loss ([bug 302](bug-302-empty-copy-blocks-other-shards.md)).

**Rejected.** Using the absence of `end_epoch`, which an unreadable copy lacks too. See [bug 266](bug-266-full-disk-keeps-saved-records-outdated.md).

**Wrong guess.** The first version counted every retained directory. In one of twelve kills at varied moments, a directory had no identity yet, was marked as damaged, and prevented the bootstrap.

**Test.** `IncompleteCopiesTest`; six of its seven cases fail without the fix, and the seventh pins the treatment of an unreadable copy. The tester's script holds in both variants.
No test in the repository covers the export's reading of an incomplete copy.

**Limit.** With two unverified nodes, a shard that really was new requires `--accept-data-loss` and stays down, while the others serve.

**Cost.** Two more fields in an export, so `recover-etcd` of 0.3.0 cannot read it.

**A gap that lost data.** An independent tester (model), damage, recovered from nodes that had saved the shard with epoch 0 and had no copy of it. After `replace-node` the shard started empty, and
a returning node deleted its intact copy. 0.3.0 does that too. The epoch is now also raised for a shard without any exported copy, so it stays down until a disk returns, as the runbook says.
`IncompleteCopiesTest.ShardWithoutAnExportedCopyDoesNotBootstrap` fails without this.
That change at first also kept a shard down that had never had a copy, although every node was exported, as an independent tester (model), late fixes, showed. The proof that a shard has never served
now needs no exported copy. `ShardThatNeverHadACopyBootstraps` fails without that.
