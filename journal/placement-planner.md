# A planner without an election

## Problem

Something has to turn "replace this node" into placement edits and notice when the shards have followed. It must survive the loss of any
node, the replaced one included, and an idle cluster of 1,000 nodes should not load etcd.

## Options

| Option | Result |
| --- | --- |
| The command-line client does it | The operation dies with the terminal (reasoned) |
| Election with an etcd lease | Takeover needs at least the shortest lease, 2 s. A paused leader can still write after its lease ends, so every write needs a comparison anyway (reasoned). |
| Every node commits every step | Correct, but N transactions per step, and failed comparisons go through etcd's log too (reasoned) |
| **Every node plans, and waits according to its rank** | Chosen |

Each step is a pure function of the cached view and compares the revisions of what it writes. That alone gives safety, so an election would
only save duplicate work. A delay saves it more simply: the node with the first name commits at once, and a node of rank r commits only what
is still due after 200 ms × the bit width of r.

Simulated, for the first step of one replacement, with the first nodes by name dead. All planners shared one view, which is the worst case
for duplicates.

| Nodes | Dead | Transactions sent | Delay |
| --- | --- | --- | --- |
| 180 or 1,000 | 0 | 1 | 2 ms |
| 180 or 1,000 | 1 | 1 | 0.2 s |
| 180 | 60 | 4 | 1.2 s |
| 1,000 | 333 | 179 | 1.8 s |

A delay linear in the rank would always send one transaction, but would take 67 s in the last row.

The planner knows nothing about liveness. A replacement records which nodes were down when it was requested, which keeps the decision
pure. Automatic repair gets its [own input](repair-and-rebalancing.md).

## First placement

**When.** Placing as soon as three nodes exist would put every shard on those three if `init` runs first. The planner waits for a stated
node count, or else for 3 s without a registration.

**Where.** Each copy goes to the node that minimizes, in this order: the shard's copies in its zone, its copy count, and the shards that it
shares with the other chosen nodes. Primaries are assigned afterwards along augmenting paths, because a greedy choice can reach a shard
whose three nodes all have their share already. For 3 to 16 nodes with 1 to 40 shards, and for 180 nodes in three zones with 240 shards, both
counts differ by at most one between nodes. That still gave every node of the first zone two primaries, so one zone served half of the shards, as
per-thread CPU times on VMs showed. Ties now go to the zone with the fewest primaries.

**A wrong guess** was that planning is too rare for its cost to matter. It runs on every node's control loop, which also answers the seed
port. Medians, on a busy machine:

| Version | 180 nodes, 240 shards | 1,000 nodes, 1,333 shards |
| --- | --- | --- |
| First placement with maps keyed by name and an exhaustive path search | 49 ms | 1,890 ms |
| With indexes, and a search that stops at the average load (not measured separately) | 1.8 ms | 22 ms |
| One round during a replacement, building the node selector each time | 0.40 ms | 9.1 ms |
| Building it only when there is a placement to edit | 0.015 ms | 0.055 ms |

What remains is the copy of the view for each watch delivery: 0.08 ms at 180 nodes and 1.1 ms at 1,000. Sharing unchanged records between
views would remove it.
