# A node that reaches etcd but no peer

## Problem

Each node probed its successors and marked the silent ones as down; a marked node cleared its own
flag through etcd. Both rules took access to etcd for health. On five VMs with release 0.2.0 and a
`repair-delay` of 16 s, the isolated node was marked every 11 s and never became lost. It marked all
three healthy nodes just as often, and three of four shards stayed at two voters.

The simulator has had this fault from the start. But it lasts at most 6 s, and convergence is
checked only after it has ended, so nothing required a repair during it.

## Options

| Option | Problem (reasoned) |
| --- | --- |
| Only the monitor clears a flag | A returning node stays excluded for a probe interval, 30 s. The isolated node still marks others. |
| Mark only if some probe succeeds | Two nodes on one isolated host reach each other, and mark everybody else. |
| Mark only with a majority | After the real loss of half the nodes nobody is marked, so a primary without replicas is never repaired. |
| One-way probes | A node that accepts connections but cannot open any looks healthy, although it can neither sync nor lead. It is in a minority that nobody marks. |
| Each node publishes whom it reaches | An idle cluster would write to etcd, and the records would grow with the square of its size. |

## Design

One request, `PINKV PROBE`, is forwarded along a path. The path (B, A) from A tests both directions,
and (W, B, W) asks the witness W to do the same.

- A monitor marks a node only if fewer than half of up to three witnesses reach it. One broken link
  therefore marks nobody. If the witnesses do reach it and the monitor lacks a majority, the
  monitor marks itself.
- A monitor without a majority waits another quarter of the delay plus 10 s. A living majority marks
  it first, and a marked node marks nobody; the swap is conditional on the monitor's own record. A
  dead majority does not, so the survivors go ahead.
- A marked node clears its flags only when it reaches a majority, and a restart no longer clears them.
  It becomes lost if the flag stays, whatever its monitor's probes say.

Clearing now takes a round of probes, so the nodes of a returning zone clear their flags seconds
apart. The first ones ended the suspension of repair, and the copies of the rest were rebuilt for
nothing. A node that clears its flags therefore also turns the lost nodes that it reaches back into
down ones, in the same transaction.

A healthy cluster still costs one probe per node and interval, now with two connections. All nodes
are probed only when a timer has expired, or by a marked node, at most every 5 s once it has backed off.

## Measured

Four nodes and etcd on five VMs, `repair-delay` 16 s, 1,000 checked requests/s, one run of each:

| Partition of one node | Down after | Lost after | Three voters after | Flag cleared after the heal |
| --- | --- | --- | --- | --- |
| Both directions | 14 s | 25 s | 28 s | 6 s |
| Its packets are dropped | 14 s | 25 s | 28 s | 1 s |
| Packets to it are dropped | 14 s | 25 s | 28 s | about 1 s |

No other node was marked, and the 197,000 requests had no wrong answer and no lost write. The 9 s
beyond the delay are probe timeouts, which do not grow with it. The VMs have no firewall tool, so
the variants that reject connections in one direction ran only in the simulator.

A repeat after the later changes to probes and repair, with the three partitions in turn on one cluster, gave 14 s, 25 s and 26 s for each, and 5 s after the heal. Again no other node was marked,
no answer was wrong, and `verify` passed.

## Blocked peer ports and broken links

At first probes used only the seed port. A firewall that blocked only peer ports, one such port, or
the link between a primary and one replica left the shard at two voters beside an idle node. Five
simulator scenarios showed it.

| Option | Problem (reasoned) |
| --- | --- |
| Probe the peer ports listed in etcd | A copy that is recovering has a closed port, so a slow restart would lose the node. After the repair the node has no port left, clears its flag, and receives copies again. |
| Every open port must answer | One blocked port moves all copies of the node, and a port range that is too short marks every node. |
| A fixed probe port on each node | It may lie outside the range that a firewall allows or blocks. |
| The primary moves any copy that it cannot reach | A primary with a bad network evicts healthy copies, and a partition bypasses the suspension of repair. A node that cannot open connections is not found. |
| Hand over instead of moving the copy | It cures one broken link without a sync, but primary spreading undoes it, and the two replicas could not complete a failover. |

**Nodes.** The answer to a probe lists the node's open peer ports, and the sender must connect to one
of them. A node without copies, or marked as down, listens on the peer port that its next copy would
take. So the evidence outlasts the repair and a restart, and a spare node is tested before it gets a
copy. Listening only while marked was the first plan; but then spare nodes pass every probe, and where
they are a majority a node that cannot connect outward clears its flag. A healthy probe now costs
four connections instead of two, whatever the size of the cluster. No etcd format changed.

**Copies.** A primary's node probes its placed learners, so a settled shard costs nothing. After
`repair-delay` it moves the copy if it reaches a majority and another voter, and if it or its witnesses
reach the copy's node. Without a majority it marks itself instead. The target is a node that it has just
reached and that has no member of the shard. The unreachable copy stays a member until there are three
voters, so no node is tried twice, and no list of failed nodes is stored.

**A wrong guess:** that a lost node loses its primaries by failover. One that still reached a single
replica kept its quorum, could not reach its own replacement, and the repair never ended. A primary on
a lost node now hands over to a voter whose node is not down.

All of this ran in the simulator, with rejected and with dropped connections; real processes ran only
the probes and the listener. The probe is a TCP connect, so it does not test the peer handshake or a
path that drops only large packets.
