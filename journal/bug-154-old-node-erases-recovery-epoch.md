# Bug 154: old node erases recovery epoch

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** A 0.2.0 node erased the record of a `recover-shard`, so returning nodes destroyed the abandoned writes.

**Cause.** That release rewrites the shard's record without `recovery_epoch`.

**Fix.** Both recovery commands also write the epoch to the key `recoveries/ID`, which no older version touches. Each view raises the
shard's field to it, and a copy never lowers the epoch that it knows. The next write of a current node restores the field for 0.3.0 nodes.

**Rejected.** Refusing to place a copy on a 0.2.0 node can leave no second node, and such a node may also return later as a member.

**Limits.** A returning node that itself runs 0.2.0 still truncates its copy.

**Test.** `AcceptedLossScenario.AbandonedCopiesStayAfterAnOldNodeHasRewrittenTheShardRecord`, which failed before the change.

**Cost.** One etcd key for each recovered shard.
