# Bug 136: etcd snapshot restore

Found by an independent tester (model), stress. Fixed, in three steps.

**How it showed.** Nodes that had been down since an etcd snapshot accepted it, elected a second primary, and served an old value.

**Cause.** Their records show a legal history in which one primary was destroyed. For that reason the bug was first thought to have no fix.

**Fix.** The evidence is in etcd's status instead. Each revision takes a Raft entry, so the applied index minus the revision never falls.
`snapshot restore` keeps the revision and restarts the log: in a trial the difference went from 3 to -17. At each start a node saves a
lower bound of that difference, [at most 0](bug-212-busy-etcd-taken-for-restored.md), and exits if etcd is below the saved one. It keeps refusing until `recover-etcd` has run.

**Rejected.** etcd's cluster and member ids derive from the peer URLs, so a restore in place keeps them. The Raft index alone catches up
with ordinary writes. The first version took the highest of four readings over 1.5 s, and missed the restore: each `pinkv status` logs an
entry without a revision, and `local up` polled about 60 a second.

**A rollback that leaves no trace in etcd.** The status does not reveal a file-level rollback of etcd's data directory, which restores the log
too; a restored etcd that has since logged many entries without a revision; or anything if etcd denies it to the node's user. But any node
that has seen later records detects these. It now confirms the loss behind a write barrier, because a deposed etcd leader can list old records,
and writes the key `rollback-report`. A node that finds that key, and has no evidence of its own, exits. The nodes with evidence keep serving.
Asking the other nodes at startup was rejected: the rolled-back etcd does not list the nodes that joined later, and each silent node delays the start.

**Nodes without evidence.** Until a node with later records had reached the rolled-back etcd, the stale nodes could elect a second primary, also if they had only been paused.
Their disks and etcd were then exactly as in a history in which the later nodes never existed, and in which they must serve. That proof holds, so the fix prevents the other
history: from format level 5 a primary changes no member without one of those replicas. See [the logged membership](logged-membership.md).

**Test.** `test_nodes_refuse_a_restored_snapshot_that_is_newer_than_their_records`; its first form failed before the change.
`test_stale_node_refuses_a_rollback_that_another_node_has_detected` covers the report. `EtcdRollbackScenario` and `test_etcd_rollback.py` cover the logged membership.
The earlier reproduction replaced both absent replicas as its first step, which is now refused.

**Cost.** Three more requests at startup, and the file `etcd-baseline`. Even a current snapshot now needs `recover-etcd`.
A running node that was cut off from etcd since the backup exits at the report too.
