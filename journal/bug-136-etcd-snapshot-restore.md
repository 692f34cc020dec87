# Bug 136: etcd snapshot restore

Found by an independent tester (model), stress. Fixed.

**How it showed.** Nodes that had been down since an etcd snapshot accepted it, elected a second primary, and served an old value.

**Cause.** Their records show a legal history in which one primary was destroyed. For that reason the bug was first thought to have no fix.

**Fix.** The evidence is in etcd's status instead. Each revision takes a Raft entry, so the applied index minus the revision never falls.
`snapshot restore` keeps the revision and restarts the log: in a trial the difference went from 3 to -17. At each start a node saves that
difference, less a tolerance, and exits if etcd is below the saved one. It keeps refusing until `recover-etcd` has run.

**Rejected.** etcd's cluster and member ids derive from the peer URLs, so a restore in place keeps them. The Raft index alone catches up
with ordinary writes. The first version took the highest of four readings over 1.5 s, and missed the restore: each `pinkv status` logs an
entry without a revision, and `local up` polled about 60 a second.

**Limits.** Three cases stay undetected, and no record on the stale nodes can reveal them: a file-level rollback of etcd's data directory,
which restores the log too; a restored etcd that has logged about as many entries without a revision as the snapshot had revisions before
the node first starts; and an etcd that denies its status to the node's user. The guarantees exclude an etcd that loses committed data.

**Test.** `test_nodes_refuse_a_restored_snapshot_that_is_newer_than_their_records`; its first form failed before the change.

**Cost.** Three more requests at startup, and the file `etcd-baseline`. Even a current snapshot now needs `recover-etcd`.
