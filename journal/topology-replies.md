# What a port says about the topology

## A node without etcd

Its view froze, and it went on naming a dead primary with `cluster_state:ok`. A stale view is also the longest one, because an election drops the failed
primary from the list, and Lettuce prefers the view with the most nodes.

| Option | Verdict (reasoned) |
| --- | --- |
| Refuse topology commands without etcd | Rejected. During an outage of etcd all shards serve, and no client could start. |
| Rely on the `etcd_unavailable` condition | Rejected. It takes up to 6 s plus a timeout. Probing faster would cost etcd a read per node and second for ever. |
| Feed the node's own view from other nodes | Rejected. Elections and the planner would then run on a view with two sources. |
| **Confirm on demand, and borrow a view for the client ports only** | Chosen |

A topology command needs a confirmation that is under a second old. It is a read of etcd, shared by all requests. If that takes over 200 ms, up to eight nodes
from all zones are asked, and their newer records are adopted. The answer stands if one of them reaches etcd, or if a majority answers and none does, since then nothing can change.
Otherwise the port replies `CLUSTERDOWN` and `cluster_state:fail`, and clients try their next address. A client that polls never waits, because the next round starts at half that age.

## The seed port's own line

`CLUSTER NODES` must have a `myself` line: Lettuce's `NodeTopologyView` throws or ignores the view without one. The seed port added a line for itself, so its list was always the longest, and contained a
primary without slots. It now marks one of its node's replicas as `myself`, or any replica if it has none. It never marks a primary: a client that sends that line's requests to the address that it dialled
would be redirected for ever. `CLUSTER MYID` still differs on every port. No package of Lettuce was available, so its behaviour is from its source only.

## Thousands of clients at once

`bench/reconnect-storm` opens 9,000 connections to one port of a cluster with 240 shards. Each asks for `CLUSTER SHARDS`, `CLUSTER SLOTS` and `COMMAND`, 2.5 GB in all, while an established client sends a PING every millisecond.
All three nodes and the clients shared one 4-core VM; three VMs, two trials on each.

| Build | Longest PING | All clients served after |
| --- | --- | --- |
| 0.2.0 | 3,000 to 6,500 ms | 5.2 to 10.7 s |
| The replies in a scheduling group of their own | 79 to 107 ms | 11 to 34 s |
| **Also cached, and held back while client memory is short** | 96 to 197 ms | 4.4 to 17 s |
| Also at most 170 MB/s of first replies, by timers | 154 to 736 ms, on two VMs | 12 to 13 s |
| Instead at most three connections per turn, in arrival order | 115 to 333 ms | 6.5 to 18 s |

The target of 100 ms is missed by up to a factor of two. The group alone nearly met it, but made the new clients wait two to three times as long as 0.2.0. The second row is also an earlier build, without input ticks.

Each port keeps the encoded replies per protocol until its topology changes. `CLUSTER SHARDS` also expires after 100 ms, because it contains the copy's log address.

| Attempt | Result |
| --- | --- |
| The cache alone | Replies were produced faster than the clients read them. They filled the node's client memory, and later ones failed. |
| Every cached reply waits while half of that memory is in use | No trial ended in 60 s. A connection that waited for its second reply kept its first. Now only a connection without charged replies waits. |
| The last two rows | They assumed that the sends of one turn, for which no group is charged, cause the longest PING. Neither helped, so both were dropped. |

The cause of the remaining delay was not found. Pressure on the kernel's socket memory and the four shared cores are candidates. On a busy machine, 9,000 clients that disconnected at once delayed a PING by 70 to 170 ms; the script excludes that.
