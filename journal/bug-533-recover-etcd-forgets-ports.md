# Bug 533: `recover-etcd` forgot the port reservations

**Found by** an independent tester (model), operator's tools, on real processes.

**Symptom.** After `recover-etcd --missing-node`, that node started with an empty disk. An address of
the last topology then belonged to another shard, and answered KEYS for it.

**Cause.** [The reservations](bug-296-port-passes-to-another-shard.md) were only in etcd. A restarted
node restored those of its live copies, and nothing restored the others.

**Fix.** `recover-etcd` reserves the ports of every member in the saved records, also on missing
nodes. Each node keeps its own reservations in the file `ports`, and restores them when it starts,
which covers copies that have moved or were removed. A field in the export would have done that too,
but changes a format and needs the same file.

**Cost.** One small write when a node takes a port for the first time.

**Remainder.** If etcd and a node's disk are both lost, nothing knows the ports of the copies that had
left that node earlier.

**Tests.** `PortReuseTest.NodesRestoreTheReservationsThatEtcdHasLost` and
`RebuiltRecordsKeepThePortsOfAMissingNode`.
