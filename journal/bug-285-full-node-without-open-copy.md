# Bug 285: a full node without an open copy was never marked

**Found by** an independent tester (model), moves.

**Symptom.** The disk of a node without copies filled just before `add-shard` or `drain-node` selected it. The node stayed `up` with 0 bytes free,
without `disk-low`, `disk-full` or a condition.

**Cause.** The reserve was the maximum over the open copies, and the estimate from other nodes' copies applied only without any hosted copy.
With only a copy that could not be created, both limits were 0.

**Fix.** A node that hosts a copy reserves at least four segments, whether or not that copy is open.

**Test.** `NodeTest.ANodeThatCannotCreateItsOnlyCopyIsDiskFull`.

**Cost.** None. As on any `disk-full` node, the copy does not move automatically. A creation that fails for inodes or a quota, with free bytes, sets no mark.

**The operation** that selected the node names it since the fix of [bug 271](bug-271-waiting-operation-names-no-node.md).
