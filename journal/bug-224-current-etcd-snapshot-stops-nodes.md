# Bug 224: an etcd snapshot with every record stopped the running nodes

Found by an independent tester (model), recovery and pacing. A regression from the fix of [bug 136](bug-136-etcd-snapshot-restore.md), never released.

**How it showed.** Another program wrote five keys after the snapshot, and one node reconnected to etcd. After `snapshot restore` that node wrote
`rollback-report`, and the other two exited with code 2. The cluster served nothing, although etcd had lost none of its records.

**Cause.** A lower header revision counted as evidence. A listing raises a view's revision past the writes of other programs, and a watch does not. So nodes
that had seen the same records disagreed, and those without evidence took themselves for stale.

**Fix.** A report requires an older record, a missing shard or a lower recovery count. These depend only on the records, so nodes that have seen the same ones all keep serving.
A lower header revision still fences the node that sees it, as in 0.3.0, because that etcd reuses revisions.

**Rejected.** A serving node could fence itself at the report instead of exiting. But it lacks evidence only if it missed the lost records, and it may have elected a second
primary since the rollback. It cannot tell which of its records were written after the rollback, because the revisions are reused.

**Test.** `ForeignEtcdScenario.RollbackReportRequiresALostRecord`.

**Cost.** The loss of only an operation or a new node's registration is not reported. Neither lets stale nodes elect a second primary.
