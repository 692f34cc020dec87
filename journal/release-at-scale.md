# The release at scale

## Questions for more than one machine

One machine has one disk, no network delay and no neighbours that differ in speed, and it is shared
with compilers, so it shows no latency. The [earlier runs](where-the-time-goes.md) left these open.

1. On the smallest fleet, six throttled servers and a spare: does every shard meet the gates at
   8,300 writes/s through a replacement, a migration and a machine's loss? What causes the backlogs
   of seconds, and which misses belong to a slow machine?
2. On the same: does a sale keep its goodput when a machine fails at its peak, and is a shard of 1 GB
   at 20 times the mean load relieved in 60 s?
3. On the same: what are the rates of a repair, a backup, a restore and the archive per node?
4. On 9 servers that grow to 12, the least that adds a third to each zone: how many bytes does a
   resize move, and at what share of the new nodes' links?
5. Does a recorded history pass the checker when machines really lose power and are partitioned?
6. On one idle 32-core VM: do 180 nodes pass a lost zone, an etcd outage, moves and a resize? Three
   attempts beside compilers got about five cores, of which the idle nodes need four. And is a hot
   shard of 1 GB within the gates without a network?
7. After the fixes: questions 1 to 5 again, on separate clusters that run at the same time.

## Method

Servers were 4-core AMD EPYC VMs with the node on two cores and 1 GB of `memory`, throttled to 3,000
IOPS, 150 MiB/s and 500 Mbit/s after the warm-up. Shards had 1 GB. Every figure is from a single run of
`bench/fleet`, and the VMs differed between runs more than the builds did. No run gave a wrong answer or
lost a write. The runs took about 150 core-hours. More machines would have answered nothing that these
left open.

## The gates

At 31a081f2, with warm caches and 8,300 writes/s per shard. The limit of the p99 was 17.2 ms, and **no
shard met it in any phase.**

| Phase | Took | Shards' write p99, ms | Longest stall, ms | Echo p99, ms | Disk reads per request |
| --- | --- | --- | --- | --- | --- |
| At rest | | 21 to 33 | 99 | 12 | 0.118 |
| Migration of 463 MB | 19.5 s | 29 to 105 | 184 | 13 | 0.125 |
| The 20 s after it | | 23 to 74 | 105 | 11 | 0.131 |
| Replacement of 6.8 GB | 169 s: 40 MB/s, for a limit of 38 | 24 to 43 | 150 | 20 | 0.125 |
| A machine cut off for 40 s | | 62 to 16,450 | 16,526 | 10 | 0.130 |

At rest a write took 13.3 ms: 5.0 in the client and the network, 2.0 in the tick, 1.1 in cold reads and
5.3 in the commit. It crosses the network twice, and the echo of the idle spare had a p99 of 13 ms. The
two slowest shards shared the only primary whose VM had steal time. With a quiet load host, five of eight
shards passed at 4,500 writes/s.

## What causes the backlogs of seconds

There are two causes, and no move is one of them.

**The fleet runs out of read IOPS.** The load is 115,500 requests/s, so six disks allow 0.156 reads per
request and five allow 0.130. A deficit of 4% grows by 40 ms each second, and falls on the nodes with two
primaries. Background reads were 3% of the operations while a machine was cut off, and 8% in a move.

| Trigger | Reads per request | Worst p99 |
| --- | --- | --- |
| One of six machines cut off | 0.130, on five disks | 16 s |
| A relief had moved 1.2 GB of slots to cold caches; a rebalance and a backup followed | 0.150 to 0.158 for six minutes | 30 s, the clients' timeout |
| Every node had restarted two minutes earlier (05c08767) | 0.185, and 0.126 after five minutes | 30 s; then 19 to 32 ms |
| One of nine machines lost, with its repairs (9fdfaab6) | 0.151, on eight disks | 13 s |

The second row did not recover, which led to the caches: the allocator held
[a fifth of each node](memory-overhead.md#nodes-with-several-loops). With that fixed, a node with two
primaries has about 450 MB of cache instead of 250 to 300. **We could not show the gain in reads.** No
later run had a warm-up of equal length without moved primaries, and the best was 0.119 again. A larger
cache needs longer to fill. The third row is the run that should have measured it; we spoiled it by
deploying a fix during its warm-up. Its migration took 19.6 s and its replacement ran at 40 MB/s.

**One VM is starved.** A VM that lost 1.9 of its 4 cores served its one shard 30 s late, while the other
shards had a p99 of 25 to 650 ms. One that lost 1.4 kept up. The planner was
[wrong twice](load-balancing.md#machines-that-are-starved-of-cpu) about these. Its final rule has a unit
test, but no VM was that slow again.

## A sale

Multiplexing clients with a timeout of 1 s went from 4,500 writes/s per shard to seven times that.

| Commit | Closed loop, writes/s | Goodput | With one of six machines silent | Cold reads per executed request | Longest stall of a slot |
| --- | --- | --- | --- | --- | --- |
| 31a081f2 | 71,800 | 82% | 63% | 0.135, then 0.171 | 6 s |
| e40b4657, on other VMs | 75,400 | 60% | 54% | 0.129, then 0.215 | 44 s |

Neither collapsed, the goodput was level within 3 s of the fault, and the latency was normal 2 s after
the sale. Both miss 90%. The disks are at their cap throughout, so the loss is the additional reads. We did
not separate reads for requests that are then refused from caches that client buffers shrink. The second
run had a starved VM and moved primaries, so it suggests a regression and does not prove one.
[Bug 391](bug-391-congested-port-holds-a-multiplexers-replies.md) was fixed after it and fits its stall; the sale did not run again.

## A hot shard of 1 GB

| Setting | Relief | After 60 s |
| --- | --- | --- |
| The throttled fleet at 3,000 writes/s per shard (31a081f2) | From 24 to 86 s, 1.2 GB | Requests timed out until 80 s. A load host's echo had a p99 of 45 ms from 24 s on, so the p99 of 95 ms afterwards says little. |
| `bench/sale` on an idle 32-core VM (be6613d7 with the fixes up to fd7ecb23) | Two, from 4 to 71 s, 1.1 GB | All answered, at a p99 of 983 ms |
| Two at once on that VM (fd7ecb23), one with `min-transfer-rate` at 40 MB | **One already during the moving hot spots,** in both | All answered, at a p99 of 43 and 35 ms, against 25 and 56 under even load |
| 300 MB beside compilers (9fdfaab6) | **None** | 48% answered. The median inside the server stayed around the threshold of 10 ms, so the saturation never lasted 20 s. |

The target is missed. A relief is paced like a planned move, at 16 to 19 MB/s. A repair's share would
shorten it, but that class also takes a repair's disk reserve and lease priority, so we left it.

## Resize, repair, backup and restore

| Work | Result |
| --- | --- |
| 9 to 12 nodes at 8,300 writes/s per shard (9fdfaab6) | 185 s. It planned 1.03 times a quarter of the data files and moved 1.18 times, with what was written meanwhile and a relief beside it. The new nodes received 34 MB/s, or 55% of their links. The fleet was short of read IOPS when it started. |
| Back to 9 | 95 s and 4.7 GB, at a p99 of at most 81 ms. The leaving nodes sent 19 to 30 MB/s. |
| Repair of four copies onto two serving nodes | 100 s for 6.5 GB. Each target got 39 to 40 MB/s while it received, or 80% of its spare link. |
| Backup at 8,300 per shard, short of read IOPS (31a081f2) | 263 s for 14.5 GB; 0 to 20 MB/s per node |
| An incremental backup at rest | 52 to 62 MB/s on a node while it uploads |
| Backup at 5,800 per shard (e40b4657 with the planner's fix) | 115 s; 21 MB/s per node, or 38% of the spare link. The shards' p99 rose from 19 to 30 ms to 74 to 103. |
| Restore of 13.5 GiB onto six empty nodes | 184 s; each node stored 5.4 GB, at 29 MB/s. Every key was read back. |
| The archive | Not measured: the object store had not restarted in time |

The first backup sent each part of 4 MiB at the link's speed, and the echo of an uploading node rose from
5 ms to 27 to 52. One node uploaded nothing. Parts now leave in paced steps, and a shard without an
earlier backup takes the least busy host. Every node then uploaded, and the echo rose to 11 to 18 ms on
the five VMs that were not starved. **That did not make a backup invisible,** and we did not find what the rest of its p99 is.
Smaller parts would have needed no code, but four times the requests.

After the resize and the repair, one of four generators gave up its throttled read-back at a timeout,
after 2.3 million refusals. Unthrottled, all four completed it, and `pinkv verify` passed both times.

## Power loss

Five servers on 2-core VMs held three shards, with etcd on a sixth. In each run of 300 s, one server lost
its power 10 times, all five twice, and all with etcd once. There were five partitions, one of them
one-way, and two pauses, beside continuous migrations, failovers and replacements.

| Commit | Acknowledged writes in the history | Violations | `pinkv-bench` | Longest stall |
| --- | --- | --- | --- | --- |
| 9fdfaab6 | 37,042 | 0 | 976,000 writes, none lost | 8.3 s |
| e40b4657 | 64,645 | 0 | 974,000 writes, none lost | 5.2 s |

## 180 nodes as processes

`bench/scale local` at be6613d7 with the fixes up to fd7ecb23 on an idle 32-core VM, with 240 shards and 2,000 writes/s. Every answer
was right, all data was read back after each scenario, and `pinkv verify` passed.

| Scenario | Took | Longest stall |
| --- | --- | --- |
| A zone paused with etcd's leader | | 1.6 s |
| All of etcd paused for 24 s, and a node killed and started meanwhile | | 0.4 s |
| A replacement, a dead node's drain, 30 migrations and a rebalance | 14 s | 0.7 s |
| To 240 nodes and 320 shards, and back | 128 and 66 s | **70 s**, and 7,301 timeouts |
| That resize alone | 22 and 60 s | 1.9 s |
| The same on tmpfs | 8 and 23 s | 0.5 s |

The resize saturates the one machine. Each node takes a tenth of a core to follow etcd, and saves its copy
of the records twice a second, all on one disk. Log writes then took seconds, and about 400 elections
followed. No shard's writes were blocked for over 12 s, so we take the 70 s for the client's backlog. A
quarter of a node's time there copies and checks views, which a persistent map would avoid. The removals of a shrink
also conflicted about 500 times in etcd, and repeated their swap.
