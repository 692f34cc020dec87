# Bug 101: primary without etcd cannot be replaced

Found by an independent tester (model), replication.

**How it shows.** `replace-node` never ends for a primary that cannot reach etcd.

**Cause.** Only the primary streams to learners, changes voters and starts handovers, all from its own view of etcd. It
also vetoes elections.

**Fix.** A node that cannot use etcd reads the conditions of a node with which it shares a shard. If that one can for 15
s in a row, it raises `etcd_fails_locally`, and its primaries hand over.

**Rejected.** Asking for a takeover whenever etcd is missing, since a successor without etcd refuses. At the end of an
outage of etcd itself, the successors that notice first would accept, and many primaries would move for nothing.

**Tests.** `EtcdAccessScenario.APrimaryWithoutEtcdIsReplaced`, which failed before the change, and
`AnOutageOfEtcdMovesNoPrimary`. In the tester's script `replace-node` took 23 s.

**Cost.** During an outage of etcd, each node requests one node report every 2 s.
