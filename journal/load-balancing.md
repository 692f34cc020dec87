# Electing and moving primaries by load

## Problem

Whichever replica noticed a failure first became primary, and the planner moved primaries by their number, ten minutes after a shard's
last change. In `bench/fleet` on throttled VMs, at 2,600 writes/s per shard (69% of its closed-loop capacity of 3,761), version 0.2.0 lost a node with two primaries
for 30 s. In three runs of three, one survivor ended with three primaries at its 3,000 IOPS, latency grew to 23 to 26 s, and the returned node stayed empty.

## What is measured

| Option | Verdict (reasoned) |
| --- | --- |
| Each node's utilization | Rejected as the weight. It changes with every move and with every cold cache, so decisions would feed on their own effects. With adaptive batching, CPU time also barely follows the request rate. |
| **Each shard's demand** | Chosen: requests per second, plus ten per cold value read, plus one per KiB of log. It belongs to the shard, so it is still right after the primary has moved or died, and no measurement is needed after a failure. |
| **A flag for a saturated node** | Chosen as a correction. It covers what the weight cannot know: a slow machine, expensive commands, range blocks. |

The flag is set after three failed samples in a row, one per second: 90% of the cores in use, a second of reads at 98% of the learned IOPS cap, or a log write that takes 150 ms. The first version used the rate of the last 50 ms and 95%. On VMs that flagged
every node with two primaries at 70% of capacity, because such a node runs at 87% by design and spills the rest.
Reads count only if the node's own clients cause three quarters of the cap, since a node that mostly reads for others is the best target ([bug 514](bug-514-throttled-fleet-stays-behind.md)).
The planner gives a flagged node no primary. It gives one up only if most nodes with comparable load are not flagged. In a cluster that is overloaded everywhere a move
would only add a cold cache, and then flag its target.

## Where it is kept

| Option | Verdict (reasoned) |
| --- | --- |
| In pre-vote replies | Rejected. Two shards of one failed node would both choose the same idle node. Version 0.2 cannot decode a longer reply. |
| Nodes poll their neighbours | Rejected. A path over two hops needs the neighbours' neighbours, and the failed node cannot be asked what it carried. |
| **In the placement record** | Chosen. Every decision is then a pure function of the view. |

A primary writes its load when three samples of 2 s exceed it by 20%. A decrease needs fifteen samples, and so does an increase below 50% within a minute of the last write. A steady or idle cluster writes
nothing. For four minutes, a new primary does not let cold reads raise the load that it has inherited: in `bench/fleet` a move doubles a shard's disk reads, and its cache takes two to four minutes to fill.

The first version published decreases as fast as increases, and forbade a new primary any increase for a minute. In the pauses between two trials some shards then published 0 and others did not, the planner moved up to three
primaries, and moved one back 31 s later, because it still looked idle.

## Elections

Each replica computes the same assignment of all the failed node's primaries to their other voters, from its cached view. The replica that is not chosen starts its election 150 ms later.
Nothing waits for etcd or for a planner, and a wrong or stale view costs those 150 ms at most. The protocol is unchanged, so the Spin model, in which any voter may start at any time, already covers it.

The outage had been the minimum of two replicas' timers, each with a period of 50 ms. To make up for that, a replica now wakes exactly when the silence reaches 400 ms, and
repeats a denied first poll after 5 to 15 ms instead of 50 to 150.

A primary that stops, or leaves a slow disk, uses the same assignment. In it, an overloaded node counts as having 1.25 more such shards, or comes last if it has no primary to explain the flag.

## Moves

The planner looks for the shortest path of up to four handovers after which every node on it has less load than the source had, by 60% of the first shard's load. The end of a longer path needs 75%: with 60% a unit test found paths that lived on measurement error alone. Each such step lowers the sorted list of
loads, so steps cannot cycle, and equal shards that are each measured 20% wrong move nothing. A path is needed when all neighbours of the source have two primaries and only their neighbours have one.

A move does not wait for `primary-spread-delay` if it gains 3,000 and 10%, and all of these hold:

| Condition | Without it |
| --- | --- |
| The loads on both nodes are 8 s old, or 20 s if the numbers of primaries are even | When traffic starts, the shards that publish first look hot. The first version checked only the source, and on VMs moved two primaries at the end of a preload, to nodes that had reported the end first. |
| The target is a voter in all its shards, and its roles are 5 s old | A dead node has no primaries, and is marked as down only much later. It would be the best target. |
| The shard has not been handed over for 30 s | A load that alternates would move it each time. |
| No operator has placed it | `failover` would hold for seconds. |

A `failover` also pins the primaries that were already on its target. Otherwise the planner would answer it by moving one of those, and an operator could not put two shards together.

## Measured

`bench/fleet` on throttled 4-core VMs. One server was partitioned or killed for about 30 s. Version 0.2.0 ran at 2,600 writes/s per shard, and this version at 5,800, in two series of three
faults: two partitions and a kill. The second series had the final rules, except the lower bound on the read cap.

| | 0.2.0 | First series | Second series |
| --- | --- | --- | --- |
| Most primaries on a node, 2 s after the loss | 3, 3, 3 | 2, 2, 2 | 2, 2, 2 |
| Worst shard's write p99 without a fault | 24 to 27 ms | 36 ms | 95 ms |
| The same over the fault and the return | 23, 26, 23 s | 101, 354, 90 ms | 230, 299, 86 ms |
| Longest stall | 23, 26, 23 s | 0.77, 1.17, 0.27 s | 0.93, 1.03, 0.17 s |
| Primaries even after the return | Not within 70 s | 8, 10, 18 s | 14, 11, 31 s |
| Within the gates after 5 s | No | No | No |

**The gates were missed, also without a fault.** No backlog builds up any more, and in the second series the p99 per second during a loss (50 to 160 ms, once 270) was about that before it (50 to 145 ms). There, one server's host stole
1.8 cores, and its echo probe had a p99 of 32 ms. In the first series the p99 rose from about 25 ms to 30 to 85 ms for ten seconds: the disks of the nodes with two primaries sat at their 3,000 IOPS, and the reads per request rose from 0.137 to 0.15.
So on these VMs 5,800 writes/s was above 70% of the capacity within the gates, which was not measured. Every answer was right; the read-back of all data was not completed.

The report's own figure for even primaries counts from the last uneven second of the whole trial, so with several `fault` phases it is right only for the last. The table uses the rows per second.

The failover outage did not change. One shard on three VMs at 10,000 writes/s, with the two versions alternating, six runs each:

| Longest stall | 0.2.0 | Now |
| --- | --- | --- |
| Primary killed | 64 to 101 ms | 54 to 91 ms |
| Primary paused | 652 to 695 ms | 647 to 716 ms |

## Machines that are starved of CPU

At [180 nodes](where-the-time-goes.md), the tail of the requests was the 19 to 35 shards whose primary's
VM lost over 0.4 cores to steal time. Their median p99 was 109 ms against 22, and 1,303 against 27 at
twice the load. Nine in ten had a quiet replica. The flag `overloaded` did not help: such a node uses
a quarter of its cores, a node's only primary never moved, and the planner even moved primaries to
these machines.

| Option | Verdict |
| --- | --- |
| Compare each primary's request latency with the others' | Rejected (reasoned). It also depends on the commands, the cache and the replicas, so a move may not help. |
| The lateness of a timer | Rejected (reasoned). It needs frequent wakeups, and a busy loop is late too. |
| Set `overloaded` for steal time | Rejected. That flag may come from a cold cache, so it moves one primary in four minutes. |
| **A flag of its own, from `/proc/stat`** | Chosen. It is the quantity that matched the slow shards. It misses a slow machine that reports no steal time. |

A target may get as much load as the upper quartile of the healthy nodes. With the maximum, a node
beside a hot shard's would get three primaries, which a throttled disk does not carry. Some VMs were
slow for a minute and others for the whole run, so the flag needs about 15 s to rise and two minutes to
clear. A sync takes a starved source last, because one had held a replacement up for 60 s.

**The first version was wrong for a cluster without spare capacity.** On 60 VMs it emptied most of 15
starved nodes, and the 90th percentile of the shards' p99 was 35 ms. Then the disks were throttled,
which needs the read IOPS of every node. Two healthy nodes with two and three primaries fell 10 to 20 s
behind, and nothing could move back. Primaries now leave only while at most a tenth of the other nodes
are overloaded, and may return above a quarter. At 180 nodes those shares were 1% unthrottled and about
a third throttled.

On another 60 VMs, with 11 starved, the primaries did return after the disks were throttled. After two
minutes every node had one or two. That did not prevent backlogs: with colder caches the load needed
0.155 reads per request, which is all of the fleet's IOPS, and five shards on nodes with two primaries
were still 9 to 30 s behind at the end. There is no run on the same VMs without the flag, so it is open
how much of that the emptied nodes and the cold caches of the returning primaries caused.

**The second version was wrong when all machines are slow.** A node compared its steal time with a
fixed 25%. On a busy hypervisor every node of a test cluster raised the warning, and machines just
above the threshold gave their primaries to machines just below it, which cost the caches and gained
nothing.

| Option | Verdict (reasoned) |
| --- | --- |
| The planner ignores the flag if most nodes have it | Rejected. Nodes around the threshold still differ, and each still warns. |
| A second flag at 15%, and none is starved while most have that | Rejected. A machine at 70% among others at 16% would keep its primaries. |
| **Each node publishes its steal time, and is starved at 25 points above the median of the other hosts** | Chosen. The published value is rounded down to a multiple of 10 and falls only after two minutes, so a noisy machine writes to etcd a few times in that period, and a quiet one never. |

The excess has to last five samples, because the other nodes publish a common increase a second or two
later. A cluster on one host has nobody to compare with, and never raises the condition.

**The third version oscillated.** On six throttled VMs, one lost 1.4 cores. Its primary left, the other
five reached their IOPS cap, a primary returned, their flags cleared, and it left again: five moves in
130 s, each to a cold cache. The thresholds of a tenth and a quarter are no hysteresis, because the move
itself takes the share from one side to the other. A node now counts against an evacuation for 30
minutes after its last overload. Never evacuating again would keep a bulk load's overload for good.

**That alone was wrong too.** In the next run a VM lost 1.9 cores, the warm-up had overloaded the
others, and its shard fell 30 s behind for six minutes. A relief then moved its slots, where a handover
would have done. A saturated primary now leaves a starved node at any overload, and none returns there
for 30 minutes. That gives up little: a starved node without a primary still served 890 reads/s for the
others, against 1,300 to 1,550 with one. The unit test showed that the move still had no target, because
the limit on its load came only from the nodes that were not overloaded, and those had one primary each.
