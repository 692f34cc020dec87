# Bug 250: a `recover-etcd` from a node that missed an earlier one reused its epochs

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** The shard got epoch 1,000,001 again. The next backup replaced the good one. Returning nodes reported that etcd had lost writes, or
deleted their copies.

**Cause.** The epochs and the recovery count were derived from the exports alone.

**Fix.** A recovery that accepts a loss with missing nodes starts its epochs at no less than 1,000,000 times the Unix time in seconds. By that epoch,
`IsLaterRecovery` tells a returning node that an equal or lower recovery count is no rollback.

**Test.** `RebuildTest.AcceptedLossSupersedesRecoveriesThatTheExportsMissed`.

**Cost.** Epochs then have 16 digits. The order holds only if the command's clock is later than it was in the missed recovery; the exports hold
nothing else that could order the two.

**Without the fix.** That test fails with epochs from the exports alone, but does not cover the returning node, so
`ForeignEtcdScenario.LaterRecoveryWithALowerCountIsNoRollback` was added, which gets `etcd has lost writes` if the node ignores
`IsLaterRecovery`.
