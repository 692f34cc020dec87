# Where the time goes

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

**A shard had 1 GB of values (1.5 to 2 GB of files), not 150 GB.** A VM has 24 GB of disk, which four
copies of 2 GB would fill, and loading 1 GB already took a quarter of the time that we had the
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
