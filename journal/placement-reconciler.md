# Operations with a target instead of a fixed plan

## Problem

A rebalance or a shard removal stored its moves once. Three faults followed from that:

| Bug | How it showed |
| --- | --- |
| 328 | One dead node stopped every rebalance, because any shard with two voters counted as a repair and a repair stopped all optional moves. When the repair then changed a placement, the rebalance failed. |
| 330 | A second `remove-shard` was refused, and a removal ran one migration at a time. Growing 120 shards by a third took 41 commands. |
| (none) | A repair ignored index memory. On VMs it put four more copies on a node with four, and all eight shards then refused writes. |

## Where the plan lives

| Option | Verdict (reasoned) |
| --- | --- |
| Store only the target, and derive the next moves from a new measurement each round | Rejected. Sizes include garbage and loads are noisy, so each round would correct the noise of the last, against a limit of 1.1 times the least bytes. There would be no total for the progress, and version 0.4 would end such a rebalance at once as done. |
| Store a target owner for every slot | Rejected. It is the same information as the list of moves, in another format. |
| **Store the target and the current plan, and revise the plan when it is no longer valid** | Chosen. Starting moves stays a pure function of the view, so any node does it. The dry run is the first plan. The records of a rebalance and a removal keep the format of 0.4. |

The price is a large record, which is rewritten whenever moves start. For 1,000 to 1,332 shards it is below 256 KiB. At that size a migration takes
minutes, so there are a few such writes per second at most. The migrations' own progress reports were the larger load: 332 at once, twice a second each. They now share
32 reports per second.

## Who revises

A revision needs what is not in etcd: slot sizes, and which nodes answer. `is_down` comes after five minutes, which is right for starting a repair and too late for a plan.

| Option | Verdict (reasoned) |
| --- | --- |
| Every planner measures after its delay | Rejected. A need that cannot be met, such as a hot slot, would make 1,000 nodes measure for ever. |
| An etcd lease | Rejected for the reasons in [placement-planner.md](placement-planner.md). |
| **The first node by name that answers** | Chosen. Each node asks its predecessor, every 0.5 to 5.5 s by rank, and only while there is work. Two coordinators are harmless. |

It probes only the nodes that lack a voter which is placed on them, and the excluded ones. A dead node that is idle is thus noticed when a move needs it.

## A dead node

Waiting for `repair-delay` wastes up to ten minutes, and acting at once rebuilds 150 GB for a reboot. The rule is in between: a copy is given up after 5 s plus the time
in which 150 MB/s would replace it. At full size that is longer than the repair delay, so nothing changes there except that the other moves go on. The empty
shard of a resize is repaired after 5 s.

Slots do not move from three copies to two while any node could take the third. Moving them anyway would have been simpler, and `migrate` does it, but nobody has asked for it here.

## Least bytes

Growth places the new shards first, which puts them on the new nodes, and then moves slots only. It balances bytes alone. With the weight of `rebalance`, a cluster
with 30% of its load in a few slots that stay would move 1.18 times the least bytes (calculated).

Shrinking is least only if the removed shards are on the nodes that leave. Otherwise a third of the data moves once for the removal, and a third of the rest again for
the drains. Hence `--drain`: it chooses the shards by their copies on those nodes. A shard that receives slots moves its copy first, and one that gives slots moves it last.

Imports into one shard stay serial, because its log holds one incoming range. That costs nothing: with four copies per node, each new node receives four streams. The planner also
chooses the exporters, since the importers would all have taken the same replica.

## Memory

A flag as for the disk would have to leave room for the two copies that may arrive at once, and would then block a repair that fits. So a node publishes how many copies
of its mean index size fit, once that is fewer than four more. The count is absolute, so a late publication cannot admit one too many. A node without copies
has no mean and no limit.

## Measured

`bench/sale --scenarios resize` on a busy machine: 9 nodes, 12 shards of 50 MB, 2.5 MB/s per node.

| | Requests/s | Received | Least | Time | Of the changed nodes' bandwidth |
| --- | --- | --- | --- | --- | --- |
| Growth by a third | 3,000 | 617 MB | 658 MB | 92 s | 89% |
| Back, with `--drain` | 3,000 | 623 MB | 747 MB | 33 s | 84% |
| Growth | 6,000 | 620 MB | | 88 s | 94% |
| Back | 6,000 | 646 MB | | 36 s | 81% |

The least bytes are file sizes, with their garbage, so the ratios are below 1. The first version of the benchmark used `disk_bytes`, which includes the log, and could not have failed. Bytes of failed
attempts are not counted. The simulator counts keys instead: a growth moves at most 1.1 times a quarter of them, and a shrink exactly those of the removed shards.

**A wrong guess** was to count the moves of queued operations as planned. A repeated removal stays queued behind the first, which then left a slot to it and waited for ever. A random seed found it.
