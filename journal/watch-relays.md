# Watch relays

## Problem

Every node watched every record, so a zone's failovers cost etcd one message per change and node. The simulator's etcd has unlimited capacity and
showed 0.7 s at 1,000 nodes. `bench/scale fan-out` replays the same elections and watches to a real etcd 3.4, on two members with four cores each:

| Cluster | Watches | Elections committed after, s | Every watch current after, s | Output, MB | CPU time of etcd, s |
| --- | --- | --- | --- | --- | --- |
| 180 nodes | 120 | 0.38 | 0.39 | 19 | 1.7 |
| 180 nodes with relays | 8 | 0.14 | 0.15 | 1.3 | 0.35 |
| 1,000 nodes | 667 | 1.1, 1.7, 2.1 | **6.3, 6.3, 6.2** | 540 | 31 |
| 1,000 nodes with relays | 42 | 0.66, 0.98, 0.92 | 0.89, 1.03, 0.93 | 36 | 3.6 |
| The same elections alone | 4 | 0.53, 0.41 | 0.55, 0.47 | 3.4 | 1.3 |

etcd's own election, 1 to 2 s, comes on top if the zone held its leader. So 1,000 nodes missed the 3 s target by far, and the watches also slowed the
elections. The limit is CPU time, 50 µs per message through the JSON gateway, and not bandwidth.

A wrong measurement came first: with one Python thread per election, the elections alone seemed to take 2.1 s. That was the client.

## Options

| Option | Result |
| --- | --- |
| Watch only a small record that names the primary | Reasoned: half the messages, still quadratic, and a new etcd format |
| List again during a burst | Reasoned: 667 listings of 1.1 MB are more than the watches send |
| Watch only a node's own shards and ask peers for the rest | Reasoned: every topology command and the planner need the whole view |
| etcd's gRPC proxy | Reasoned: one more service to operate |
| **One node in 16 watches, and the others poll it** | The table above |

## Design

Groups are runs of names within a zone, so every node computes the same relays from its view, and a lost zone takes no survivor's relay with it. A poll waits at the
relay until something changes, which adds one round trip to a change and gathers a burst into few replies.

Nothing depends on a relay. Elections read and write etcd directly, and a view was always allowed to be stale. A node watches etcd itself while its relay
refuses, is silent for 0.8 s, or stays behind the revision that the node reads from etcd every 2 s while idle. An older build refuses, so an upgrade needs no step.
The price is that a silently lost relay delays the views of 15 nodes by up to 0.8 s, and one that is cut off only from etcd by up to 6 s. Clusters of up to 64 nodes
gain nothing and use no relays. A quarter of the simulator's seeds use them anyway.

At first a node returned to its relay every 10 s to try it, and so was blind for 0.8 s each time while the relay stayed paused. It now probes without leaving etcd.

A relay resumes a broken watch instead of listing again. A listing would leave a gap in its history, and send its whole group to etcd at the moment when etcd has lost a member.
