# Where the time goes

These runs are of 150898cb. [The fleet's speed](fleet-speed.md) has the same table for 0.6.

## Questions for more than one machine

One machine has no network delay, shares one disk between all nodes, and cannot serve 2 million
writes/s. No version after 0.3.0 has run on separate machines.

1. On 7 servers: do a replacement, a migration and a repair end on throttled disks and links with
   real delay, and what limits them? This also proves the script.
2. On 180 servers: where does the time of the main job go, and why are the last shards and moves last?

## The main job at full size

    bench/fleet --hot-spots drive INDEX load warm:steady=40 8300:steady=20,replace+migrate,loss 16600:steady=15
    bench/fleet --hot-spots --link-limit 62500KB drive INDEX 8300:steady=20,replace+migrate=200,loss=120

One run of commit 150898cb with default settings: 180 nodes and 2 spares on 4-core VMs, each node
confined to two cores, 240 shards, 32 load hosts, and 2.01 million writes/s with 1.49 million reads/s.
The second command ran on the same cluster, throttled to 3,000 IOPS, 150 MiB/s and 500 Mbit/s. Each
loss destroyed the VM of the hot shard's primary. VM speeds differ by up to a factor of 2.

**A shard had 1 GB of values (1.5 to 2 GB of files), not 150 GB.** A VM has 24 GB of disk, and shards
of 2 GB need 13 to 17 before a repair adds a copy, and loading 1 GB already took a fifth of the time that we had the
machines for. Every answer was checked and none was wrong. There was no time to read the data back.

Times are from the start of the phase, or from the loss. The shares of a machine are means over the
servers until 90% had ended: of the node's two cores, of the link, and of the time with a disk
operation in flight. They overlap, and the rest is waiting.

| Phase | Took | Limit | 50%; 90%; all ended | Write p50; p99, ms | Computing; sending; on disk | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load 240 GB | 242 s | 32 s | Generators: 139; 190; 242 s | | 25%; 11%; 23% | The generators' requests | Both ran on a load host that lost 3 of its 6 cores to steal time |
| At rest | 11.8 ms per write | 5.4 ms | Shards' p99: 27; 100; 356 ms | 11.8; 74 | 23%; 6%; 28% | Of a mean 15.5 ms: client and network 7.5, tick 1.9, cold reads 0.9, commit 5.2 | 23 of the last 24 had a slow VM: 10 as primary, 13 as load host |
| 30 migrations of 372 MB | 32 s | 2.0 s | 16; 20; 32 s | 12.5; 84 | 29%; 9%; 31% | Pacing, for 55 to 85% of a download at its source and 20 to 70% at its target | The target lost 1.6 cores |
| Replacement, 4 copies | 95 s | 32 s | 34; 95; 95 s | As above | As above | The first three filled the link | One source lost 1.3 cores and sent 17 MB/s. The sync kept it, beside two idle copies. |
| Machine lost, 4 repairs | 29 s | 9.4 s | 24; 29; 29 s | 12.7; 68 | 24%; 6%; 30% | The link controller, for 51 to 66% of a download at its source | The target lost 1.2 cores. Writes stalled for 1.1 s. |
| Twice the load | 3.75 million writes/s | 4.02 | Shards' p99: 34; 1,892; 19,005 ms | 14.8; 8,520 | 32%; 11%; 37% | Backlogs in the clients | All of the last 24 had a slow VM, 16 as primary |
| Throttled, at rest | 17.2 ms per write | 5.4 ms | Shards' p99: 46; 106; 7,832 ms | 17.2; 193 | 24%; 18%; 29% | Cold reads, at 90% of the IOPS cap; commit 8.5 ms | 13 of the last 24 had a slow primary, and 5 one at the cap |
| Throttled migrations | 52 s | 7.7 s | 32; 45; 52 s | 16.5; 2,130 | 26%; 21%; 29% | The link controller, for 41 to 77% of a download at its target | The same |
| Throttled replacement, 5 copies | 207 s | 166 s | 200; 207; 207 s | As above | As above | The target's link, which was 96% full | They shared that link |
| Throttled loss, 4 repairs | 166 s † | 40 s | 85; 166; 166 s | 15.7; 96 | 25%; 19%; 29% | One target's link | The planner gave all four to the empty spare, two at a time |

† The load ended before the last two did.

### How the limits were counted

| Limit | Count |
| --- | --- |
| A write | Two round trips of 2.1 ms, one log write of 0.7 ms, and half of the generator's batch interval |
| A link | 198 MB/s is the most that a VM has received. Throttled, it is 62.5. Clients and logs take 10 to 13 of either. |
| Load | The 6.3 GB that each node receives |
| A migration; a replacement | The target's bytes over the rest of its link |
| Repairs | One copy, since each can have its own source and target, and 0.7 s to detect the loss |

Unthrottled, the kernel and the VMs' network tunnel took another 0.9 cores outside the node, twice
what the node used. "Slow" means that the hypervisor withheld over 0.4 cores.

### What follows

The machines were not busy, so there is no point in giving each less to do.

| Finding | Measurement | Remedy |
| --- | --- | --- |
| The tail of requests is a few slow machines | 19 shards with a slow primary had a median p99 of 109 ms, and 138 with a quiet primary and load hosts 22 ms. 18 of the 19 had a quiet replica. At twice the load it is 1,303 against 27 ms. | Move primaries off slow machines |
| Moves wait for their own pacing | 4 to 8 times the limit at the median, on links that were 10 to 35% full | A link controller that starts quickly and ignores noise |
| The tail of a sync is a slow source | 95 s against 35 | Change the source |
| Repairs share one link | 166 s against 40 | Spread them |
| The typical write waits for the node's own batching | The tick takes 1.9 ms, and the commit 2.1 ms more than its round trip and log write | The request path |
| Throttled, the wall is read IOPS | 0.13 reads per request are 90% of the fleet's cap | Fewer cache misses |

## Questions after the changes

3. On 13 servers, throttled and not: does the new link controller shorten moves on a real network,
   and what does it cost the clients? Loopback has neither the noise nor the gradual queue of a VM's link.
4. On 60 servers, which is about the least that has several slow machines and room for their
   primaries: does the tail of the requests shrink, and do repairs spread over the nodes?
5. On the same 60: do primaries return to starved machines when throttled disks need them?

## After the changes, at 60 nodes

One run of b3b46e62 with a third of the size and the load: 80 shards and 0.68 million writes/s. It has
the [link controller](link-controller.md), [`cpu_starved`](load-balancing.md#machines-that-are-starved-of-cpu),
repairs that spread, and other changes. These were other VMs, 12 to 15 of them starved,
and their load hosts were quieter, so the comparison shows a direction and no single change's gain.
The limits are counted as above. The figures in brackets are those at 180 nodes.

| Phase | Took | Limit | 50%; 90%; all ended | Write p50; p99, ms | Computing; sending; on disk | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At rest | 11.3 ms (11.8) | 5.4 ms | Shards' p99: 20; 35; 117 ms (27; 100; 356) | 11.3; 32 | 22%; 6%; 28% | Of a mean 12.3 ms: client and network 4.5, tick 2.0, cold reads 0.8, commit 5.0 | 3 primaries were on a slow VM, or 4% (8%). The last two were on one just below the threshold. |
| 10 migrations | 15 s (32) | 2.0 s | 10; 14; 15 s (16; 20; 32) | 11.6; 60 | 25%; 10%; 31% | The source's checkpoint for 2 to 4 s, then the disk's pacing for up to 76% | A target with two migrations; the disk's pacing at another |
| Replacement, 4 copies | 36 s (95) | 32 s | 34; 36; 36 s | As above | As above | The target's link | They shared that link |
| Machine lost, 4 repairs | 26 s (29) | 9.1 s | 18; 26; 26 s (24; 29; 29) | 11.8; 72 | 23%; 7%; 31% | 3 to 6 s for the first byte, then pacing for half of the time | Both remaining copies were starved. Writes stalled for 1.2 s. |
| Twice the load | 97% of the rate (93%) | | Shards' p99: 27; 61; 5,439 ms (34; 1,892; 19,005) | 12.9; 3,097 | 30%; 11%; 36% | Backlogs in the clients | 5 primaries on slow VMs, and the hot shard, whose replica was one |
| Throttled, at rest | 16.5 ms (17.2) | 5.4 ms | Shards' p99: 47; 95; 6,226 ms (46; 106; 7,832) | 16.5; **3,539** (193) | 25%; 20%; 28% | Cold reads: half of the nodes were at the cap | Healthy nodes that had taken the starved ones' primaries |
| Throttled migrations | 50 s (52) | 7.5 s | 26; 33; 50 s (32; 45; 52) | 17.9; 7,897 | 27%; 30%; 29% | The link, and 4 to 25 s after the target's last byte | The last four shared two targets, so their limit is 15 s |
| Throttled loss, 4 repairs | 53 s (166) | 36 s | 47; 53; 53 s (85; 166; 166) | 15.7; 7,307 | 25%; 22%; 29% | The sources' links | The target lost 1.7 cores |

A second run, of e796c95e, had a write p50 of 10.9 ms and a p99 of 36 ms at rest, with 33 shards within
the gates. Throttled directly after its warm-up, it was over the fleet's read IOPS at first, and its p99
was 9 to 26 s for two minutes, although primaries [returned to the starved
nodes](load-balancing.md#machines-that-are-starved-of-cpu). **So the throttled tail is worse in both
runs than at 180 nodes,** whose caches were warmer and whose primaries had not moved.

On 12 VMs, all data was read back after 28 migrations, two restarts of every node and a machine's
loss. No write was lost, and `pinkv verify` passed.

## What stands in the way

A replacement and a throttled repair are within 1.5 times their limits. These are not within twice.

| Gap | Measurement | What would close it |
| --- | --- | --- |
| A write takes 2.1 times its limit | The tick is 2.0 ms. The commit is 5.0 ms, where a round trip and a log write are 2.7. | Shorter ticks cost writes per core. The rest is probably the [clock check](batch-gate.md) of writes with a TTL, a second round trip in series (reasoned). Removing it changes the protocol. |
| No run had every shard within the gates | 30 of 80 at rest. A bare echo's p99 rises from 4 to 16 ms under load, and the gate is 18. | Machines whose network costs less: the kernel and the tunnel take twice the node's CPU time |
| Throttled, the fleet has no headroom | 0.14 reads per request are 90% of all read IOPS. A node with two primaries falls seconds behind if its replicas' nodes are at the cap too. | More cache. The indexes of four copies take about 0.4 of the node's 1 GB (estimated from the keys). |
| A migration takes 5 times its limit unthrottled, and 3.5 throttled | Of 10 s, 2 to 4 pass before the first byte, and the disk's controller limits most of the rest. Throttled, the chain of replicas and the tail take up to half. | Exporting the last checkpoint instead of a new one, and a disk controller that starts as quickly as the link's. The fixed part should matter less at real sizes (reasoned). |
| An unthrottled repair takes 2 to 3 times its limit | 2 s to see the loss and drain, 1 to 3 s for a checkpoint, then 80 to 190 MB/s | The same |
| A shard whose copies are all on slow machines stays slow | The last shard at twice the load | Moving copies, not only primaries |
| Nothing here ran on a shard of over 2 GB | A VM's disk | Syncs in several slot groups have run only on one machine |
