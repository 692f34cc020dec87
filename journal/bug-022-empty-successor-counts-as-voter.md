# Bug 22: `recover-etcd` took an empty successor for a voter

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** One voter was destroyed and another had restarted on an empty disk. The command asked for no `--accept-data-loss`, and
200 acknowledged keys were absent from a healthy cluster.

**Cause.** It looked for any copy of the shard on the voter's node.

**Fix.** `CheckNoWriteIsMissing` matches members by copy id. It also refuses if no voter at all is exported, as with the single voter
right after `recover-shard`.

**Wrong guess.** The first version still counted only the saved voters. That list can be stale: see [bug 151](bug-151-stale-voter-list.md).

**Test.** `BalancingTest.RebuiltRecordsNameEveryCopyOnDiskAndTolerateOneMissingVoter`.

**Cost.** None.
