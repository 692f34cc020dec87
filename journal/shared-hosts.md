# Two copies on one host

## Problem

Six nodes without `zone`, two on each of three addresses: release 0.2.0 put all four shards on two
hosts each, and called them healthy. The selector gave a node without a zone a failure domain of its
own, and broke ties by name, so neighbours got the same shards. The replica beside the primary also
has the shortest round trip, so it should usually be the one that commits a write.

## Why the simulator had passed

It shared the planner's assumption three times. Each simulated node had its own machine and address,
so no configuration had the problem. Faults hit one node or all of them, never a host. And the
durability check counted disks, which the code did too. The real-process tests had the opposite
blind spot: every node is on 127.0.0.1, and they kill processes.

Now two seeds in seven put the nodes on two or three hosts, and `host power loss` and `host loss`
hit all nodes of one. Two checks take the hosts from the simulator's configuration and not from the
records: a cluster has settled only when each shard uses as many hosts as it can, and an
acknowledged write must be in log blocks on two hosts if etcd's voters spanned two throughout. With
the mutations `place-on-shared-host` and `commit-on-one-host` applied together, 7 of the seeds 1 to
120 failed the first check and 5 the second.

## Placement

| Option | Verdict (reasoned) |
| --- | --- |
| Default `zone` to the address | It does nothing for nodes with a zone, as with two zones, and it would make each host a relay group. |
| Refuse to place a copy on a used host | A local cluster could not start, and a repair during a host's outage would leave two copies. |
| Order candidates by host, then by zone | Chosen. With one host the order is the old one. |

Every path already went through the selector, apart from two. `replace-node` took NEW
unconditionally; it now takes another node if NEW's host has a copy of the shard and a better host
exists. `rebalance` plans its moves once, so each is checked again when it starts.

The planner also moves one copy of each settled shard that shares a host while another host has a
node with room. That repairs old placements, and also those that a repair made during an outage.
The first version skipped a shard with a retired member, on the guess that a drain would move it.
Seed 23 showed that a failed replacement leaves such members for good.

For 240 shards that are each on one of 60 hosts, the planner needs the minimum of 480 moves. A real
0.2.0 cluster of the six nodes above had converged after its first node was upgraded; the rolling
upgrade under 500 requests/s had no error, refusal or unknown outcome.

A shard is unhealthy while it could use another host, because that ends by itself. It is healthy,
with a warning, if it cannot: `pinkv local up` and the upgrade runbook wait for health. The
condition is only a warning in both cases, because `/health` answering 503 for hours of syncs would
make a load balancer drop nodes that serve.

## The commit rule

Placement alone leaves two-host clusters, and hours of convergence, exposed.

| Option | Verdict (reasoned) |
| --- | --- |
| Count only the voters on other hosts, and drop the local pair from the seal rule | The last copy could then recover unaided. But the seal rule would depend on addresses that change within an epoch, and on the old primary's version; promotions would need a wait of their own. The model covers none of that. |
| Never demote the last remote voter | A two-host cluster stops whenever either host does. Rejected at first, and added for [bug 31](bug-031-writes-on-one-host.md), because the demotion lost writes. |
| Keep the quorum, and also wait for any remote voter | Chosen. It only delays commits, so the model's proof stands. |

The price: if the only remote voter fails, writes wait until it returns or is drained. Promotions
needed a wait of their own after all ([bug 30](bug-030-remote-voter-promoted-early.md)).
After the loss of the host with two copies the survivor has
every acknowledged write, but the operator must still run `recover-shard`.

Two details were found by reading. Activation commits the epoch record, and with it the old
primary's last writes, so a candidate waits for a remote holder. Only if the placement is on one host
does it demote the remote voters after 1 s, in the same swap. And "caught up" limited a replica's unapplied log to 16 MiB, including the
uncommitted part: with commits blocked, the local replica could have lost that state, and the dead
voter could then never have been demoted.

## What the address does not reveal

Containers on one machine have an address each, so they counted as separate hosts, and a write could be
acknowledged on one machine (bug 317). Nodes now publish their kernel's boot id, and `host-id`
describes what no kernel can know, such as a shared hypervisor.

| Option | Verdict (reasoned) |
| --- | --- |
| `/etc/machine-id` | It belongs to the image, so it is equal on different machines and absent in many containers. |
| The boot id instead of the address | A node of version 0.4 has none, and one that is still down after a reboot has the old one. Both would stop sharing a host with their neighbours, which the address had shown. |
| The ids in each `Member` | Version 0.4 drops them at each membership change, and the copy would register again each time. |
| The same address *or* boot id, from the node records | Chosen. A missing or outdated id falls back to the old rule. It seemed to need no format level; [bug 347](bug-347-last-old-container-stops-the-shards.md) shows why it does. |

Host ids decide only between two nodes that both have one. While they are being introduced, the nodes
of a machine thus stay one host. That relation is not transitive, so the code compares pairs, and
never maps a node to a key.

After a reboot, a container that has not started yet has the old boot id, and looks like another host.
It cannot acknowledge anything before it has registered the new one. A primary on the same machine
whose view is outdated at that moment, because it has lost etcd, takes it for remote until the view
arrives. A repair may also choose that machine for a further copy, which the separation undoes later.

A node at a loopback address publishes no boot id, so that tests can imitate hosts. A third of the
simulator's seeds with shared hosts now use containers.
