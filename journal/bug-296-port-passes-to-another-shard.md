# Bug 296: a copy took another shard's port, and a scan omitted that shard

**Found by** an independent tester (model), clients. Fixed in two steps. 0.3.0 has it too.

**Symptom.** After a node had returned with an empty disk, `scan_iter` of a long-lived redis-py 7 client returned 2,394 of 3,000 keys without an error, in 3 of 3 runs.

**Cause.** A new copy took the lowest free port. An earlier move had left a gap, so the ports shifted between shards. SCAN has no key, so it gets no redirect: the client scanned one shard twice and another not at all.

**First fix.** A new copy takes its shard's previous port on that node. Otherwise it avoids every port that a shard record lists for its host, and those that other shards have recently released.
A client with an old address then gets a connection error, and refreshes its topology.

**Tests.** `PortReuseTest.CopiesKeepTheirPortsOnAnEmptyDisk` and `NewCopyAvoidsThePortOfOneThatHasLeft` fail without the fix.

**A regression.** At first a released port stayed reserved until the restart. An independent tester (model), limits, then made `pinkv local add-node` fail, because a copy had left its node's block.
Now the oldest reservation ends once a node would use more pairs than twice its copies, or than the cluster's shards, plus one. `RangeOfPortsStaysBounded` fails without that.

**What remained.** That limit or a restart ends a reservation, so a client that has not refreshed since before the move can still meet another shard.
Storing them was rejected, by reasoning: an empty disk loses that record too, and the range of ports would never shrink. Such a client also misses any shard that was added meanwhile, so it must refresh anyway.

## Second fix: reservations in etcd

The objection to storing them held only for the node's disk. Two designs in etcd were compared, both
by reasoning.

| | A permanent `port_index` for each shard | Permanent reservations for each address (chosen) |
| --- | --- | --- |
| A copy's port | `port` + 10 + 2 x index | The lowest pair that no other shard has had at this address |
| Ports of a node | Two for each shard ever created, above those that exist | Two for each shard that this node ever had |
| Nodes of one address whose ranges overlap | One node's index 50 is the other's index 0. They must be refused, although seed ports 7000, 7001 and 7002 work today. A repair would find out. | They share the reservations, and interleave |
| The port is busy | The copy cannot open until an operator frees it | It takes a pair that was never used |
| During an upgrade | Version 0.4 drops the index, and may take a port of a later index. So the old allocation must stay for that time. | Version 0.4 ignores the keys, and its members' ports are read from the shard records |
| A node moves to a used address | Safe for new copies | The stored ports are checked against that address |
| Cost | A planner step | One listing and one swap for each batch of new copies |

The layout of the keys took three attempts:

- One record for each address makes 1,000 loopback nodes compete for one key, and every watcher gets
  the whole record each time.
- One record for each node cannot exclude a neighbour's simultaneous choice. Reading again after the
  write detects it, but both then retry in step.
- One record for each 100 ports of an address is atomic, holds about 50 entries, and is shared by a
  few nodes at most. The keys are under `/pinkv/`, because etcd's role allows nothing else. Views do
  not keep them, and a listing pays about 16 bytes for each reservation.

A copy with stored ports opens without etcd. Its node adds any missing reservation in the background,
which adopts the ports of version 0.4 and rebuilds the records after `recover-etcd`. A node also
respects the reservations of other addresses of its host, if their nodes have another seed port: with
a wildcard `bind`, both addresses lead to every copy. Containers with one seed port stay independent.

`pinkv local` gives each node a block of ports, which a long series of shards now outgrows. That was
the first fix's regression. `add-node` therefore skips the blocks that contain a reservation. A node
has at most 32,000 pairs; beyond that its new copies report `every pair of ports ... is in use`.

**What remains.** Ports that copies had left before an upgrade from 0.4, before `recover-etcd`, or
before the node's `advertise` changed to another name of the same address, are not known. Each of
these restarts the node, so every client that used it has had a connection error since.

**Tests.** `PortReuseTest.RestartedNodeAvoidsThePortOfACopyThatHasLeft` was an expected failure.
`RangeOfPortsStaysBounded` demanded the reuse that is the bug; its successor demands exactly one pair
for each shard.
