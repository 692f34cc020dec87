# Bug 136: etcd snapshot restore

Found by an independent tester (model), stress. Fixed.

**How it showed.** Nodes that had been down since an etcd snapshot accepted it, elected a second primary, and served an old value.

**Cause.** Their records show a legal history in which one primary was destroyed. For that reason the bug was first thought to have no fix.

**Fix.** The evidence is in etcd's status instead. Each revision takes a Raft entry, so the applied index minus the revision never falls.
`snapshot restore` keeps the revision and restarts the log, which makes the difference negative. A node saves the difference, or 0 if it is
positive, when it first uses the cluster or a new `recover-etcd`, and exits at startup if etcd is below that in four readings.

**Rejected.** etcd's cluster and member ids derive from the peer URLs, so a restore in place keeps them. The Raft index alone catches up
with ordinary writes. A general tolerance of 8 missed the snapshot of a young cluster; it now applies only to an etcd that had been restored
before.

**Limits.** Three cases stay undetected, and no record on the stale nodes can reveal them: a file-level rollback of etcd's data directory,
which restores the log too; a restored etcd that has since logged as many entries without a revision as the snapshot had revisions; and an
etcd that denies its status to the node's user. The guarantees exclude an etcd that loses committed data.

**Test.** `test_nodes_refuse_a_restored_snapshot_that_is_newer_than_their_records`, which failed before the change.

**Cost.** Two more requests at startup, and the file `etcd-baseline`. Even a current snapshot now needs `recover-etcd`.
