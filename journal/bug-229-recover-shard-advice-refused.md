# Bug 229: the advice of `recover-shard` was refused with one new node

Found by an independent tester (model), recovery and pacing.

**How it showed.** After `recover-etcd` with one surviving copy and one new node, the shard said `no second copy is available`. `recover-shard` advised `drain-node`,
which failed because it needs three nodes. `replace-node` made the shard serve.

**Cause.** Neither the message nor the runbook named `replace-node`.

**Fix.** Both do.

**Test.** `test_shard_is_recovered_from_one_restarted_copy` checks the message.
