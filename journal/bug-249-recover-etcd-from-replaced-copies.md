# Bug 249: `recover-etcd` from two replaced copies needed no `--accept-data-loss`

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** Both exported replicas had been replaced while they were down. The command succeeded with 2,000 outdated keys, the next backup
replaced the good one, and the returning nodes deleted their copies.

**Cause.** Only missing nodes with a copy in the outdated records counted, so no `recovery_epoch` was set.

**Fix.** If a shard misses one copy, or a missing node has no record, every missing node counts as a possible voter. Two of them require the flag.

**Test.** `RebuildTest.MissingNodeWithoutARecordedCopyMayHaveBecomeAVoter`.

**Cost.** Exports cannot prove that they are current. With two missing nodes, each shard that had a copy on either counts as recovered with a loss,
even if it lost nothing.

**Without the fix.** With only the recorded copies counted, the test's rebuild succeeds without `--accept-data-loss`.
