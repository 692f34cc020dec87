# Bug 130: operation written to foreign etcd

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** A paused node wrote an operation into an etcd that meanwhile held another cluster.

**Cause.** Only the watch closed the fence, and it may be late. That transaction required only that a key be absent, and revisions can
coincide in two clusters too.

**Fix.** Every transaction of a node also requires the exact value of the cluster record. After a conflict the node reads that record, and
repeats the transaction if only another field has changed. A node's report from another cluster now counts as no answer.

**Rejected.** Reading the cluster record first leaves the same gap. Its revision is equal in two new clusters.

**Test.** `ForeignEtcdScenario.NoWriteReachesAnotherClusterBeforeTheWatchReportsIt` and `NodeOfAnotherClusterCountsAsUnreachable`.

**Cost.** The cluster record in each transaction, one read after each conflict, and 127 operations per transaction instead of 128.
