# The fleet's speed

## Questions for more than one machine

One machine has no network delay, one disk for all nodes, and compilers beside it, and it cannot serve
2 million writes/s.

1. On seven throttled servers, the smallest fleet: how long do a write, a migration, a replacement and
   the repairs of a lost machine take at d3ac0156 if each begins without a backlog? What is the
   capacity, and do a lost machine and a cold restart leave a backlog at 70% of it? Up to three such
   fleets run side by side, since a loss spoils a fleet for the next trial.
2. On the same: what does each change gain, against d3ac0156 on the same machines?
3. On 180 throttled servers, once: does the main job keep every write through a replacement,
   migrations and a machine's loss, and where does its time go? No run of that size has read its data back.
4. On seven servers again, since the last such trial was spoiled: what does a machine's loss at 70% of the
   capacity cost the clients after the changes?

## The starting point, at 292c9e82

An earlier study ran `bench/fleet` once on seven 4-core VMs: eight shards of 1 GB on six nodes and a
spare, each node on two cores with 1 GB of `memory`, throttled to 3,000 IOPS, 150 MiB/s and 500 Mbit/s,
at 66,400 writes/s. The hypervisor often withheld 0.5 to 1.6 cores. All data was read back, and
`pinkv verify` passed. When the moves began, primaries had moved and the clients were 7 s behind. The
row at rest is from the trial before. The shares are means over the servers: of two cores, of the link,
and of the time with a disk operation in flight. They overlap, and the rest is waiting.

| Phase | Took | Limit | 50%; 90%; all ended | Write p50; p99, ms | Computing; sending; on disk | Waiting, mean ms per write | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At rest | 13 ms per write | 4.7 ms | Shards' p99: 32; 146; 146 ms | 13; 66 | 17%; 15%; 20% | Client and network 5.7, tick 1.9, cold reads 1.4, commit 6.8 | Their VM had two primaries and lost 0.7 cores |
| Migration, 485 MB | 71 s | 9 s | The primary had the files after 30 s, the replicas after 61; 71 s | 53; 30,147 | 21%; 28%; 31% | The client's backlog 3,239, cold reads 11, commit 22 | The replicas needed 51 s for the bytes that the primary received in 21, and one of them also sent two syncs |
| Replacement, 4 copies, 7.8 GB | 229 s | 147 s | 218; 229; 229 s | As above | As above | As above | All shared the target's link, which was 83% full, and fetched 0.8 GB of newer files. The slowest shards' primary lost 1.65 cores. |
| Machine lost, 4 repairs, 7.1 GB | 190 s | 39 s | 118; 190; 190 s | 2,081; 30,147 † | 22%; 23%; 28% | The client's backlog 8,081, cold reads 15, commit 24 | [Link pacing](link-controller.md) held them for 74% of the time, on links at most half full. The last two had one source. |

† With the 51 s before the loss.

The limit of a write is two round trips of 2 ms and a log write of 0.7 ms. That of a move is the target's
bytes over the 51 to 53 MB/s that the clients leave of its link. For the repairs it counts one copy, as if
each had its own target. The busiest disks did over 2,950 reads/s, so read IOPS were the bottleneck.

## Method

Three fleets, A, B and C, of seven servers and two load hosts each kept their VMs for over 90 minutes. Every trial had a new cluster, and was throttled after a warm-up:

    bench/fleet drive INDEX load warm:steady=120
    bench/fleet --link-limit 62500KB drive INDEX 8300:steady=30,migrate,steady=10,migrate,steady=15,loss

The replacement, the cold restart (SIGKILL to all nodes) and the loss at 70% had trials of their own. In `loss`, a server in the spare's zone is cut off and
drained. **Before** is d3ac0156 and **after** is 253be1b4, which lacks the later fixes of bugs [565](bug-565-refused-speculative-batches-fill-a-link.md) and
[568](bug-568-cache-scan-starves-client-reads.md). The versions ran on the same machines, but not in strict alternation: the runs after the changes came together, beside
the 180 nodes, with one more baseline on A behind them. **The VMs lost more CPU time in those runs,** which hides part of the gain. No run had a wrong answer or a lost write. Two trials on
seven servers, of d3ac0156 and 61e3acbe, also read all data back and ran `pinkv verify`.

## Seven servers, before and after

Each figure is one run, in order of time within its fleet. Latencies are of writes, in ms.

| At rest, 8,300 writes/s per shard | Before | After |
| --- | --- | --- |
| p50 | A 10.8, 11.5, 10.6, 10.7; B 12.2, 11.5; C 12.0, 11.6 | A 11.5, 8.8; B 10.4, 9.0; C 10.8 |
| p99 | A 21, 38, 37, 21; B 26, 30; C 25, 29 | A 42, 29; B 36, 27; C 166 |
| Mean commit | A 5.3, 6.2, 5.6, 4.9; B 6.0, 6.0; C 5.9, 5.8 | A 4.8, 4.2; B 5.0, 4.2; C 5.7 |
| Mean wait for cold reads | 0.9 to 1.2 | A 1.6, 1.2; B 1.7, 1.0; C 2.5 |
| Thousand writes/s per core | A 27.7, 28.0, 27.1, 28.3; B 30.4, 28.9; C 25.4, 27.0 | A 30.8, 30.0; B 30.5, 33.0; C 26.8 |
| Shards within the gates | 0 or 1 of 8 | 0 to 4 |
| Cores stolen from the mean server; from the worst | 0.06 to 0.24; 0.2 to 0.8 | 0.17 to 0.33; 0.7 to 1.2 |
| Echo p99 | 6 to 11 | 7 to 20 |

In the quietest windows, with 0.06 cores stolen, the p50 and p99 were 10.7 and 21 before (A), and 8.7 and 18 after (B). **The p99 did not improve in these runs,** and cold reads
waited longer. Steal time may explain both; we could not separate it from the changes to [peer reads](peer-reads.md).

| Phase | Before | After | Target |
| --- | --- | --- | --- |
| Closed loop, writes/s per shard | B 10,870; C 10,360 | B 11,320; C 10,010 | |
| First migration, 417 to 465 MB, s | A 21.1, 18.2, 21.1; B 19.4, 17.4 | A 18.1, 19.0; B 17.5, 16.0 | 18 |
| Its write p99 | A 67, 59, 42; B 65, 81 | A 55, 59; B 52, 39 | The gates |
| Replacement of 7.9 GB: s; p99 | B 187; 37 | B 185; 19, on quiet VMs | |
| Four repairs, 6.9 to 7.5 GB, s | A 118, 130, 136, 110; B 104 | A 97, 104; B 96 | 78 |
| The longest backlog meanwhile, s | A 30, 30, 21, 30; B 28 | A 23, 28; B 30 | Refusals instead |
| Loss at 70% (7,250): repairs, s; p50; p99 | B 117; 16; 420 | 107; 18; 1,057 † | The gates after 5 s |
| Cold restart at 70%: normal after, s; longest backlog, s | C 170; 30 | C 80; 24 | The gates after 5 s |
| Cold restart at 8,300: the same | C 235; 30 | Not run | |

† At 3cffd3a5 on other VMs, which lost 0.46 cores on average. That fleet already had backlogs of 2 s before the loss, with three primaries on one node and then a stalled disk. Two builds with only
the changes for [bug 514](bug-514-throttled-fleet-stays-behind.md) gave 92 and 95 s on B, at a p99 of 63 and 105 ms.

The generators give up after 30 s, so no backlog shows as longer. No rate that we tried met the gates on all shards, so the closed loop is the capacity.

### Single changes

These builds were d3ac0156 with one area's changes. The differences in steal time are as large as most gains.

| Change | Before | With it |
| --- | --- | --- |
| [Speculative batches](speculative-batches.md): mean commit, ms | A 5.3; B 6.0 | A 4.2; B 3.7 |
| A [tick](tick-length.md) of 2 or 3 ms instead of 4, rejected: mean commit; p50 | A 5.3, 10.8; C 5.9, 12.0 | A 7.8, 12.3; C 8.0, 13.0 |
| [A pinned loop](cpu-pinning.md), since limited to busier loops: p50 | A 10.6 to 11.5; B 11.5, 12.2 | A 13.2; B 13.4, 11.1, with more steal time |
| [The link's probe](link-controller.md): repairs on A, s | 110 to 136 | 99, for only 6.6 GB |
| With spread sources and no update; with [three corrections](urgent-repairs.md#four-repairs-on-seven-vms) more | The same | 104; 118 on starved VMs |
| [Cache filling](cache-filling.md) and peer reads: cold restart at 70% on C, s | 170 | 100, 105 |

### Where the time goes

Each row is one run of 253be1b4. Shares and limits are counted as at the starting point, except for the repairs.

| Phase | Took | Limit | 50%; 90%; all ended | Write p50; p99, ms | Computing; sending; on disk | Waiting, mean ms per write | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At rest (B) | 9.0 ms per write | 4.7 ms | Shards' p99: 22; 36; 36 ms | 9.0; 27 | 15%; 15%; 19% | Client and network 3.1, tick 2.0, cold reads 1.0, commit 4.2 | Their VM had two primaries and lost 0.7 cores |
| Migration, 462 MB (B) | 16 s | 8.9 s | First byte 2; the primary's last 14; end 16 s | 11.7; 39 | 17%; 37%; 21% | Client and network 4.5, cold reads 1.5, commit 5.5 | One task. Link pacing held its source 86% of the time, at 38 MB/s. |
| Replacement, 7.9 GB (B) | 185 s | 153 s | 165; 185; 185 s | 9.0; 19 | 18%; 29%; 19% | As at rest | They shared the target's link, which was 96% full. The last was the largest copy. |
| Machine lost, 4 repairs, 7.1 GB (A) | 104 s | 71 s | 71; 104; 104 s | 520; 24,904 | 20%; 34%; 24% | The client's backlog 3,118, cold reads 18, commit 13 | Two shared the link of a serving node. They began after 5 and 10 s, and ended 5 and 9 s after their last byte. |
| Cold restart at 70% (C) | 80 s | Not counted | All shards served after about 13 s; normal after 55; 80; 80 s | 15.5; 20,578 | 17%; 15%; 19% | The client's backlog 4,140, cold reads 13, commit 6 | Read IOPS. They had been 21 s behind. |

## The full size

    bench/fleet --hot-spots drive INDEX load warm:steady=120
    bench/fleet --hot-spots --link-limit 62500KB drive INDEX 8300:steady=60,replace+migrate=300,steady=20,loss=240,steady=30
    bench/fleet --hot-spots drive INDEX read-back

One run of 253be1b4 with default settings: 180 nodes and 2 spares, 240 shards of 1 GB, 33 load hosts, 2.01 million writes/s and 1.49 million reads/s. Only the second
command was throttled. It destroyed the VM of the hot shard's primary. We had estimated 35 minutes and 550 core-hours, and it took 25 minutes and about 400.

**All data was read back, in 1.06 billion requests. No write was lost, no answer was wrong, and `pinkv verify` passed for 240 shards.** Of 796 million writes under the throttle,
none failed, timed out or was refused. The loss left 1,805 requests with an unknown outcome, and stalled a slot for 1.0 s.

A server is *slow* if it lost over 0.4 cores, as 38 to 47 did in each phase, and a load host if it lost over 1 of its 6. The echo's p99 was 15 to 20 ms, and 3.6 when idle.

| Phase | Took | Limit | 50%; 90%; all ended | Write p50; p99, ms | Computing; sending; on disk | Waiting, mean ms per write | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load 240 GB, unthrottled | 166 s | [32 s](where-the-time-goes.md#how-the-limits-were-counted) | Generators: 97; 121; 166 s | | 29%; 16%; 25% | | Three of the last five ran on load hosts that lost 2.7 cores |
| At rest, first 60 s | 12.4 ms per write | 4.7 ms | Shards' p99: 37; 73; 1,016 ms | 12.4; 58 | 22%; 18%; 27% | Client and network 6.2, tick 2.0, cold reads 2.0, commit 5.5 | Of the last 24, 9 had a slow primary, 7 more a slow load host, and 5 a slow replica |
| 30 migrations of 441 MB | 40 s | 8.5 s | 30; 36; 40 s | 12.5; 58 | 25%; 23%; 27% | Client and network 8.4, cold reads 1.9, commit 5.8 | The median one had its first byte after 3 s and its last after 21, link-paced 74% of the time, and then took 9 s to end. The last one's target shard was also being replaced. |
| Replacement, 7.1 GB | 203 s | 137 s | 175; 203; 203 s | As above | As above | As above | They shared the target's link, which was 97% full. The last two had received a migration meanwhile. |
| At rest, 20 s later | 11.5 ms per write | 4.7 ms | Shards' p99: 26; 47; 76 ms | 11.5; 35 | 21%; 18%; 26% | Client and network 4.8, tick 2.0, cold reads 1.3, commit 4.9 | 3 had a slow primary, and 16 more a slow load host |
| Machine lost, 4 repairs, 7.7 GB | 62 s | 38 s | 59; 62; 62 s | 12.3; 63 | 23%; 19%; 27% | Client and network 17.6, cold reads 1.6, commit 5.8 | No tail: four sources and four targets, 36 to 42 MB/s each, link-paced 69 to 90% of the time, after 2 to 9 s for the first byte |
| Read-back, unthrottled | 248 s | Not counted | Generators: 147; 212; 248 s | | Not measured | | Not measured |
| `pinkv verify`, unthrottled | 142 s | Not counted | | | Not measured | | It checks eight shards at a time |

Against the throttled phases at [150898cb](where-the-time-goes.md#the-main-job-at-full-size), on other VMs, the p50 at rest fell from 17.2 to 12.4 ms and the p99 from 193 to 58. The migrations
took 40 s instead of 52, and the repairs 62 instead of 166. That compares two releases, not only these changes.

The run showed one new fault: [reliefs moved 5.8 GB from ordinary shards](bug-570-reliefs-move-ordinary-shards.md). After the loss, one shard fell 6.5 s behind for about a minute. Its
primary's VM also sent a repair and lost up to 1.5 cores, and the primary did not move.

## What stands in the way

| Target | Result | Obstacle, with its measurement |
| --- | --- | --- |
| A write in 9.4 ms | Met in two of five runs on seven servers (8.8 and 9.0; the others 10.4 to 11.5). Missed at full size (11.5 to 12.4). | Of a mean 10.2 ms, 3.1 are the client and the network, and 2.8 the log's round trip. The tick takes 2.0, and a shorter one made the commit 2 ms slower. At full size, the median shard without a slow machine had 10.7 to 11.1. |
| Every shard within the gates | **Missed:** at most 4 of 8, and 11 of 240 | The gate is 16 to 19 ms, and a bare echo's p99 under load was 6 to 20. But the VMs are not all of it: at full size the median shard without a slow machine had a p99 of 22 to 30 ms, with the median disk at 85% of its read IOPS. |
| A migration in 18 s | Met in two of four runs (16.0 to 19.0). **Missed** at full size (30 at the median). | Link pacing holds the source 74 to 86% of the time, at 25 to 38 MB/s of a spare 52. The start and the end add 4 to 5 s on seven servers, and 12 at full size. We did not find why they take longer there. |
| Four repairs in 78 s | **Missed** on seven servers (96 to 104). Met at full size (62). | Zones leave seven servers only two targets, so the limit is 71 s and not 39. The first byte waits 3 to 12 s for the source's checkpoint, and up to 30 in other builds, on disks at their IOPS cap. In every run after the changes, one source still sent two copies. |
| At 70%, within the gates 5 s after a loss | **Missed.** No backlog lasts, but the shards' p99 is 20 to 200 ms during the repairs, with stalls of up to 2 s. | Five disks are near their read IOPS, and the repairs fill links: the mean commit rose from 4 to 6 ms to 8 to 12. The fleet misses the gates before the loss too. |
| The same after a cold restart | **Missed:** 80 s | Nothing is served for up to 13 s while the copies open. Only the spare read IOPS then drain that backlog. Multiplexing clients with a timeout of 1 s keep none, and were normal 27 s after the kill (one run of an earlier build). |
| Refusals instead of a backlog above 70% | **Missed:** 23 to 30 s behind at 8,300 | Reads rise from 0.12 to 0.16 per request, and five disks allow 0.13. The queue is in the clients: the node held a write for 32 ms of its 3,150. |

## Wrong guesses and spoiled trials

- **Most of the starting point's migration was its backlog.** Without one, the unchanged code took 19 s instead of 71. The repairs took 104 to 136 s instead of 190, though with a spare.
- **The limit of 39 s ignored the zones,** and so did the target that was derived from it.
- **A replaced node is no spare.** It is retired, so a loss after a replacement puts three copies on one serving node, which took 172 s at 70%.
- **The warm-up ended early** once, at 0.156 reads per request instead of 0.12, because one window was no better than the previous one. It now needs two.
- One loss at 70% had no repairs. The cut took two seconds to reach all machines, so `drain-node` still connected to the lost node, and rightly reported an unknown outcome.
