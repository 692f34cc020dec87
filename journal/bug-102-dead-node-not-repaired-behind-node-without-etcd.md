# Bug 102: dead node not repaired behind node without etcd

Found by an independent tester (model), replication.

**How it shows.** A dead node is never repaired while the node before it by name cannot reach etcd.

**Cause.** A node probed its successors by name only up to the first that answered, and left the rest to that one, even
if it could not write to etcd.

**Fix.** It also reads that node's conditions, and goes on past one that cannot use etcd. Versions from 0.3 report them,
so no message changes.

**Rejected.** Probing a fixed number of further nodes: a whole zone can lack etcd, and its nodes' names are often
adjacent.

**Test.** `EtcdAccessScenario.ADeadNodeIsLostAlthoughItsPredecessorsLackEtcd`, which failed before the change. In the
tester's script the copy was rebuilt after 15 s.

**Cost.** Each node requests one node report per twentieth of `repair-delay`.
