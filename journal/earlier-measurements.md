# Measurements of releases 0.1 to 0.5

This was the performance page until the release of 0.5.0, which replaced its figures. It is kept for
its comparisons between versions, its missed targets and its methods. "The current code" means
`57ff4f7b`. The figures that other pages of the manual had at that commit follow at the end.

Only [writes per core on a moving shard](#writes-per-core-on-a-moving-shard) and [the fleet at 180 nodes](#the-fleet-at-180-nodes) were measured on the current code. The
[comparison with 0.4.0](#against-040) is from an earlier build of 0.5. A table that compares with 0.2.0, or another section on the fleet, was measured on 0.3.0 (`949dc67`) or shortly before it. The others were measured
on 0.2.0 (`82409a0`) or earlier. At `71f2405`, [later fixes](cost-of-fixes.md) had raised the main job's write p99 from 5.0 to 10.1 ms in the steady phase, from 9.4 to 26.0 ms in the migration
and from 7.7 to 15.3 ms in the failover. They had lowered mixed throughput from 313,000 to 246,000 requests/s and cold pipelined reads from 27,700 to 23,000/s, and made cold rank queries four times slower
(medians of three runs). Every run passed its gates, with a memory peak of at most 247 MiB and a limit of 255 MiB.
A [clock check](../docs/architecture.md) adds a round trip to scripts, EXEC and writes with a TTL. Under load it overlaps their execution.

## The main job against the baseline

    # In each checkout, after make
    CANDIDATE/bench/main-job --build-dir build/release --data-dir build \
      --shard-size 128MB --members 500000 --transfer-rate 50MB --rate 20000

This is the [main job](../docs/benchmarks.md) at **a sixteenth of its default shard size**, so a node's values are only 1.8 times its memory. It ran on an otherwise
idle VM: 32 AMD EPYC cores, 125 GiB, Linux 6.18, ext4, loopback. Figures are the median and range of three alternating runs. Each commit uses its own
`pinkv-bench`. The request rate and the transfer rate are fixed, so the table shows neither capacity nor the highest speed of a move.

| Figure | `baseline` (`3a0f0732f77a`) | Candidate (`a4b2297bc53b`) | Change of the median |
| --- | --- | --- | --- |
| Steady: writes/s per core | 4,313 (4,312-4,357) | 5,038 (4,959-5,045) | +17% |
| Replacement: writes/s per core | 3,480 (3,479-4,023) | 4,156 (4,071-4,393) | +19% |
| Migration: writes/s per core | 4,239 (4,050-4,658) | 4,018 (3,976-4,167) | -5%; ranges overlap |
| Preload: duration (s) | 11.0 (6.0-11.8) | 5.4 (5.4-6.4) | -51%; ranges overlap |
| Replacement: duration (s) | 9.1 (9.0-10.1) | 9.3 (9.3-9.4) | +2%; ranges overlap |
| Migration: duration (s) | 2.41 (2.16-2.69) | 2.14 (2.05-2.15) | -11% |
| Restart: duration (s) | 1.33 (1.32-1.34) | 0.91 (0.89-0.91) | -32% |
| Steady: write p99 (ms) | 9.0 (5.4-9.3) | 6.5 (6.0-7.2) | -27%; ranges overlap |
| Replacement: write p99 (ms) | 16.5 (11.3-68.1) | 9.3 (7.7-9.9) | -44% |
| Replacement: write p99.9 (ms) | 57 (44-120) | 42 (35-48) | -26%; ranges overlap |
| Replacement: longest stall (ms) | 77 (64-156) | 53 (46-63) | -32% |
| Migration: write p99 (ms) | 43.0 (8.5-51.7) | 9.3 (8.8-15.5) | -78%; ranges overlap |
| Failover: write p99.9 (ms) | 16 (14-19) | 14 (12-27) | -15%; ranges overlap |
| Failover: read p99.9 (ms) | 39 (29-51) | 52 (36-52) | +32%; ranges overlap |
| Failover: longest stall (ms) | 51 (43-61) | 59 (47-63) | +17%; ranges overlap |
| Peak resident size (MiB, limit 137) | 146 (124-167) | 119 (118-119) | -18% |

The candidate passed every gate in every run; the baseline exceeded the memory limit in two. **The candidate's medians are worse for writes per core in the migration, for the
replacement's duration, and for the failover's reads and longest stall.** Those ranges overlap, so three runs neither establish nor exclude a regression. The host delayed the virtual CPUs
by 36 s in total in the baseline's worst run, and by at most 2.3 s in the others.

## Throughput

    make && tools/install-peers && bench/throughput --duration 2    # or name scenarios; --help lists them

Measured at `cf30957` on an otherwise idle VM: 32 AMD EPYC cores, loopback, one virtual disk for all copies. Every system has one shard and three
copies; a pinkv node has one event loop and default settings. Answers are checked, except in `commands` and after removal. Keys are Zipf 0.99 and values incompressible.
Durable means `appendfsync always` with `WAITAOF 1 1 0`. Otherwise a peer has no persistence. The best peer was Valkey, with `io-threads` except for `top100`.

Rates are medians of three alternating runs of 2 s, in thousands of requests per second. Identical builds differ by up to 20%. [The journal](throughput-profile.md) has every run.

| Scenario | 0.2.0 | 0.3.0 | Best peer | Target | Result |
| --- | --- | --- | --- | --- | --- |
| `set`: 256 B, 512 connections | 79 | 124 | Durable: 34 | 3× | Met: 3.6× |
| `cart`, 512 connections | 84 | 157 | Durable: 35 | 3× | Met: 4.5× |
| `session`, 512 connections | 83 | 144 | Durable: 47 | 3× | At the limit: 3.0× |
| `set-pipelined`: 64 × 16 | 395 | 390 | 577 | 2× | **Missed: 0.68×** |
| `zincrby`: 10 million members, pipelined | 256 | **222** | 133 | 3× | **Missed: 1.7×** |
| `zrevrank`, cached | 309 | 341 | 229 | No worse | Met |
| `top100`, cached | 131 | 144 | 77 | No worse | Met |
| `1-client`: p50; p99; p99.9, ms | 0.44; 0.69; 0.98 | 0.46; 0.71; **2.13** | | At most 10% worse | Met, except the p99.9, which four requests decide |

The first three rows gain from [send threads](send-threads.md#by-default), and take 11 to 28% more CPU time per request than in 0.2.0. The p99 of `set-pipelined` rose from 5.3 to 8.5 ms, and that of
`zincrby` from 6.3 to 9.0 ms. The later [request statistics](request-statistics.md) take 0.6 to 0.7% of a primary's profile.

In single runs, a key takes 36.0 bytes of RAM and a member 2.4; disk use peaks at 1.79 times the live data, and write amplification is 2.78. A ZREVRANK after removing a million
members takes **5.7 µs**, against 3.6 in 0.2.0 and 4.1 in Valkey.

The next figures are those of 0.2.0. From `cold-rank` on they are single runs at `10d9f6b`, the commit at which scaling and the command families were timed too.

| Scenario | Target | Measured | Result |
| --- | --- | --- | --- |
| `hot-shard`, three runs | 83,000 writes/s; p99 10 ms, p99.9 50 ms | p99 **58**, 3.3, 5.2 ms; p99.9 **73**, 3.9, 6.8 ms | **Missed in one run**, by a stall of unknown cause |
| `hot-key`, three runs | 50,000 INCR/s, same limits | At most 3.0 ms and 3.5 ms | Met |
| `cold-rank`: 10 million members, 192 MiB | 5 disk reads; 4 bytes of RAM per member | 3.55 reads per uniform ZREVRANK; 1.98 to 2.28 bytes on an 8-core VM | Met on average. [Without any cache](range-merge-policy.md), 2 of 10,000 ranks took 6 reads, with three small newer runs |
| `overload`: twice the capacity for 3 s | Goodput 90%, bounded memory, no failover | 104%, 196 of 512 MiB, none | Met |

`bench/huge-collection` copies 10 million members in 27 s on an idle 6-core VM. Meanwhile, writes to another key had a p99 of 7.6 ms and a maximum of 41 ms, in one run.
[Maxima of 107 and 235 ms](huge-collections.md) occurred on other machines.

### Against 0.4.0

    bench/throughput --system BUILD --repeats 2 --duration 3 set-pipelined hot-shard 1-client zincrby cold-rank

Ranges of three alternating runs on an idle VM with 32 AMD EPYC cores. The strings fit in memory.

| Scenario | 0.4.0 (`29e7a7d`) | `b12a03db` |
| --- | --- | --- |
| `set-pipelined`, thousand requests/s | 319 to 424 | 313 to 405 |
| `zincrby`, thousand requests/s; MB/s written | 221 to 279; 93 to 145 | 213 to 277; **160 to 181** |
| `hot-shard`, 83,000 writes/s: p99, ms | 5.3 to 5.6 | 4.3 to 9.5 |
| `1-client`: p50; p99, ms | 0.46 to 0.52; 0.77 to 1.32 | 0.47 to 0.53; 1.04 to 1.24 |
| Bulk ZADD, µs per member: primary; replicas | 3.6; 1.9 to 2.0 | 3.5 to 3.7; **2.2 to 2.3** |

No rate or latency differs by more than the runs do. The two bold figures are worse.

### Writes per core on a moving shard

    bench/moving-shard --shard-size 1300MB --members 5000000 --repeats 1 --rate 45000 60000 80000 \
      --migration-rate 30000 45000 --peer-rate 45000 60000 80000 --peers redis

**No trial of pinkv or a peer met the p99 limit of 10 ms, so every target is missed.** Without that
limit, a syncing shard at 60,000 requests/s does 0.93 times the writes per core of durable Valkey at
rest under the same load (target 2×), and 0.59 times Redis' closed loop (target 1×). At 45,000
requests/s a migration does 0.72 times the sync's figure (target 0.7×), but **two of three built a
backlog of seconds and moved under 150 MB/s**.

These are three alternating runs of `d99ddb67` and the earlier `17b41798`, on an idle VM with 32 AMD
EPYC cores and one disk, with default settings and one move per rate. The runs of `17b41798` had only
the faster migration, no read-back, and Valkey as their peer.

| Build and load, requests/s | Writes/s per core | Write p99, ms | `17b41798`: writes/s per core | Write p99, ms |
| --- | --- | --- | --- | --- |
| Sync, 45,000 | 17,200; 17,900; 17,000 | 11; 129; 11 | 18,400; 18,700; 18,200 | 14; 72; 14 |
| Sync, 60,000 | 19,900; 21,800; 21,500 | 16; 11; 16 | 22,900; 22,400; 22,300 | 17; 13; 15 |
| Sync, 80,000 | 24,400; 25,800; 23,000 | 49; 19; 45 | 22,900; 25,800; 27,100 | 3,700; 66; 21 |
| Migration, 30,000 | 9,400; 9,200; 9,100 | 11; 11; 18 | | |
| Migration, 45,000 | 13,900; 12,100; 12,400 | **2,290**; 18; **1,350** | 11,300; 13,100; 13,600 | 58; 12; 13 |
| Closed loop at rest | 42,500; 46,800; 40,500 | 12; 11; 14 | 42,700; 38,800; 45,300 | 18; 17; 15 |

| Durable peer at rest | Redis 8.8: writes/s per core | Write p99, ms | Valkey 9.1: writes/s per core | Write p99, ms |
| --- | --- | --- | --- | --- |
| 45,000 | 18,000; 18,200; 18,200 | 17; 13; 15 | 18,100; 18,800; 18,500 | 17; 13; 15 |
| 60,000 | 23,000; 23,100; 21,700 | 16; 17; 29 | 22,700; 23,400; 23,200 | 22; 19; 19 |
| 80,000 | 28,000; 28,100; 26,800 | 28; 57; 506 | 28,300; 28,700; 29,600 | 192; 115; 22 |
| Closed loop | 36,700; 36,700; 29,200 | 20; 21; 28 | 31,600; 33,800; 36,200 | 24; 22; 22 |

At equal rates a sync does **4 to 7% fewer writes per core than `17b41798`** in the median. The closed
loop does 79,000 to 94,000 writes/s, against 62,000 to 74,000. The syncs ran at 177 to 183 MB/s. No
run had a wrong answer or a lost write. The host delayed the virtual CPUs by 37 s in the third run of
`d99ddb67`, by 31 s in the first of `17b41798`, and by under 1 s in the others.

At 60,000 requests/s the primary takes 18 to 20 µs per request, has 25 to 30 MB of caches and makes
0.28 to 0.30 disk reads per request. The other three copies take 0.6 cores, where the target allows
0.76 for all four. A write takes about 4.5 ms after a tick of up to 3 ms, which leaves little for a
slow host or disk. [The journal](saturated-loop.md) has each stage's time.

### Copies that apply the log

During a replacement, [two of the four copies apply the log](../docs/architecture.md). The shard of `bench/moving-shard` at 50,000 requests/s, three alternating runs on an 8-core VM whose primary was near saturation
and missed the latency gates:

| | All four apply | Two apply |
| --- | --- | --- |
| Writes/s per core | 20,300; 18,100; 18,800 | 21,800; 20,800; 20,400 |
| CPU seconds of both replicas and the receiver in a sync of 27 s | 17.2; 20.9; 18.8 | 15.4; 14.8; 15.8 |

One run on the throttled fleet showed no CPU gain. [The journal](file-shipping.md) also compares a third copy without indexes.

### Saturation, scans and unions

Default settings, three runs on an idle 32-core VM. The union of equal sets alternated with 0.2.0.

| Benchmark | Target | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `bench/overload`, `set`: longest write | 500 ms | 15.6 to 16.5 s | **565**, 34, 38 ms ‡ |
| `neighbour`: longest write; p99 | 500 ms | 163 to 196 ms; 109 to 142 ms | 460, 38, 26 ms; 313, 9.2, 8.9 ms ‡ |
| `bench/scan`: thousand keys/s at COUNT 1000. A long scan has such pages with any COUNT. | 10× | 29 to 32; 10 to 11 at COUNT 10 | **177 to 254** † |
| Write p99 during that scan at COUNT 1000 | No rise | 2.2 to 2.7 ms; 1.7 to 1.9 without | **4.4 to 5.9 ms**; 2.9 to 3.6 without † |
| `set-algebra`: ZUNIONSTORE of 60 equal sets of 5,000 | | 384 to 448 ms | 42 to 63 ms |
| ZUNIONSTORE of 20 disjoint sets of 3,000 | | 108 to 145 ms | 106 ms; Valkey 96 † |

† On an 8-core VM with a busy host, and not alternating with 0.2.0. The union is the median of five runs.

‡ With `--seconds 20`, not alternating with 0.2.0. **The first run misses the target.** It directly followed a build on the same disk, but its cause is not isolated. The saturating reads of `neighbour` waited up to 2.1 s.

### Scaling

`scaling` runs one shard per event loop, with uniform keys and the same load for each shard. Rates are medians of three runs of 1.5 s, in thousands per second.
Valkey has a separate process per copy and no persistence, so it shows how far this machine scales.

| SET | 1 loop | 2 | 4 | 8 | Of linear at 8 | Valkey, 1 and 8 shards |
| --- | --- | --- | --- | --- | --- | --- |
| 256 B, unpipelined | 89 | 171 | 252 | 426 | 0.60 | 83, 391: 0.59 |
| 16 B, pipelined | 609 | 997 | 1,665 | 2,134 | 0.44 | 452, 1,937: 0.54 |
| 256 B, pipelined | 422 | 710 | 984 | 955 | 0.28 | 447, 1,777: 0.50 |

**The target of 0.8 holds only for two loops.** The last row levels off when the shared disk takes 920 MB/s. In the others, CPU time per request rises by a factor of 1.5 and 2.1,
and by 1.6 and 1.4 for Valkey: 24 server loops and 12 load threads exceed the 32 virtual cores. A profile with eight loops showed 0.2% in locks.

### Under an IOPS cap

`iops-cap` limits each node to 3,000 write IOPS and offers each shard 8,300 SET/s. Each cell has three samples of 5 s on one 8-core VM; the versions ran one after the other.

| | 0.2.0, 4 copies per node | 0.3.0 | 0.2.0, 12 copies | 0.3.0 |
| --- | --- | --- | --- | --- |
| Write p99, ms | 6.8, 6.3, 22 | 6.8, 6.2, 6.5 | 18, 11, 12 | 10.2, 9.3, 9.2 |
| Write p50, ms, median | 2.4 | **3.7** | 5.5 | 4.9 |
| CPU time per SET of all copies, µs, median | 85 | 33 | 43 | 20 |

On three separate VMs with four copies each, at 8,300 writes/s per shard, a primary or its [prompt replica](../docs/architecture.md) makes 0.018 log writes per request, and the other replica about 0.004.
An idle node with four copies wakes 120 to 175 times per second and uses 0.03 cores. The journals on [pacing](commit-pacing.md) and the [delayed feed](delayed-feed.md) have each change's own gain.

### The fleet on one machine

`bench/fleet local load warm:steady=40 8300:steady=30` runs three nodes and four shards at 8,300 writes/s per shard, here on an 8-core VM. The builds ran alternately, on fresh data.

| Build | Writes/s per core | Cores | Worst shard's write p99, ms | Disk reads; writes per request |
| --- | --- | --- | --- | --- |
| 0.2.0 | 11,160, 11,360, 11,410 | 2.9 to 3.0 | 6.8, 17 †, 18 † | 0.24; 0.31 to 0.58 |
| 0.3.0 | 30,950, 26,440, 23,930 | 1.07 to 1.39 | 8.5, 9.7, 14 † | 0.14; 0.11 |

† Misses the gate. The hypervisor withheld 0.3 to 1 core during these runs.

That is 2.1 to 2.8 times the writes per core, and 2.3 in the median. **The target of 3× is missed.** [The journal](loop-packing.md#results) has the remaining costs.

### The fleet on throttled disks

[`bench/fleet`](../docs/benchmarks.md) on nine 4-core VMs, with 3,000 IOPS, 150 MiB/s and 500 Mbit/s per server. Each cell has three trials; the versions ran one after the other.

| Step | Figure | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `closed` | Writes/s per shard | 3,563, 3,591, 3,695 | 8,427, 8,775, 8,856 |
| | Disk reads per request | 0.23 to 0.24 | 0.14 to 0.15 |
| `8300` | Write p99 of the median shard; of the worst, ms | Not sustained | 27, 23, 25; 30, 29, 168 |
| | Disk reads per request | | 0.12 to 0.13 |
| `8300:replace`, one trial | Write p99; p99.9 of the worst shard, ms | | 41; 57, at 31 MB/s |

The target is 8,300 within the gates, through a replacement and a migration. **It is missed:** the rate is sustained, but the p99 limit on these VMs is 20 to 24 ms, which even 3,000 writes/s per shard exceed, and moves run below their rate.
[The journal](peer-reads.md#result) has the migration and each change's own gain.

### Roofline

Estimates for one primary, from profiles and probes on this kind of VM.

| Resource | Least cost | Limit |
| --- | --- | --- |
| Socket | In the kernel, 1 µs to receive and 6 µs to send, which on loopback includes the delivery | 140 k/s unpipelined, or 500 k/s with three send threads; 2,300 k/s at depth 16 |
| Cache misses, overlapped, at 20 ns | About 10 lines for a GET or SET, and 40 for a ZINCRBY or a rank | With the socket at depth 16: 1,550 and 800 k/s; 3,800 k/s for a GET with send threads |
| Sending to the replicas | 0.22 µs per SET | With both of the above: 1,150 k/s |
| Commit latency | 1.5 disk writes of 0.4 ms, and 0.2 ms for the messages | 1,250 k/s with 1,024 requests outstanding |
| Disk bandwidth | 290 bytes per copy; durable overwrites reach 1,800 MB/s, and the server has reached 940 MB/s | 2,000 k/s; 690 k/s at a write amplification of 3 |
| IOPS, system calls | One log write per copy and commit; one system call per turn of the loop | Not limiting without a cap |
| Link | 580 bytes from the primary per SET | 260 k/s at 150 MB/s; none on loopback |

### Command families

`commands`: CPU microseconds of the primary per pipelined command, pinkv / Valkey without persistence. Small is 64 bytes or 16 members, and large is
64 KiB or 100,000 members. This table includes every ratio above 1.7 outside lists and [streams](../docs/streams.md).

| Command | Small | Large | Command | Small | Large |
| --- | --- | --- | --- | --- | --- |
| SET | 1.2 / 2.7 | 144 / 213 | HGETALL | 1.4 / 7.6 | 15,100 / 29,200 |
| GET | 0.7 / 1.1 | 33 / 32 | SRANDMEMBER | 1.0 / 0.8 | 4.1 / 2.1 |
| SETRANGE | 1.2 / 1.8 | 5.4 / 2.3 | SINTERCARD | 1.9 / 2.1 | 12,000 / 5,400 |
| APPEND, which grows the string | 4.9 / 1.4 | 4.5 / 2.1 | SUNIONSTORE | 18 / 7.7 | 71,000 / 29,000 |
| GETEX after SETRANGE | 0.7 / 1.3 | 43 / 21 | ZADD | 1.7 / 3.2 | 2.4 / 3.7 |
| COPY | 1.7 / 1.8 | **98,300 / 24,300** | ZRANK | 1.0 / 1.6 | 3.3 / 2.2 |
| HSET | 1.8 / 2.4 | 2.4 / 2.9 | ZRANGE, 10 members | 1.2 / 2.6 | 2.8 / 1.5 |

On a busy machine, the [list commands](lists.md#measurements) took up to 1.7 times
Valkey's time on a small list. On a large one, pushes and pops took 1.7 to 2.3 times, DUMP 6 times
and COPY 700 times. In `list-queue --queue-items 100000000`, each ten million items took 6.1 to
8.2 µs per item, against 2.9 to 3.6 µs.

COPY and the STORE forms [log every member](collection-commands.md), where Valkey replicates the command.
[Other inputs](collection-commands.md#untuned-inputs) on which pinkv takes over twice Valkey's time include DUMP, repeated random samples and COPY of a long string.
The scenario `set-algebra` times unions, intersections and differences of [up to 1,000 inputs](set-algebra.md).

## Moves

Measured with [`bench/moves SCENARIO`](../docs/benchmarks.md), with one server per VM (2 AMD EPYC cores, 8 GiB, Linux 7.3) and the load on
another. The VMs share hosts and reach each other through user-space tunnels. A round trip takes 1.2 to 3.3 ms, the write p99 without a move
is mostly 17 to 24 ms, and speeds vary between runs and between VMs. Each figure is one run, on a build without log write pacing and stepwise deletion, as are those under [Scale](#scale).

| Throttle | Disk | Link | Load: half of the capacity, which cold reads limit |
| --- | --- | --- | --- |
| Standard, unless noted | 150 MiB/s, 3,000 IOPS | 500 Mbit/s | 4,100 to 4,600 requests/s; 6,800 in `ten-syncs` |
| Slow, not used for tuning | 80 MiB/s, 1,500 IOPS | 250 Mbit/s | 2,000 requests/s |

A shard has 2 GB of values in 2.8 GB of files and a 500 MB memory limit, and no transfer rate is set. No run had a wrong answer, and no planned
move caused a client error. Every run in the next table ended with a read-back of all data and `pinkv verify`, which passed.

![Write latency through a sync](sync-latency.svg)

The plot shows one sync, in steps of 500 ms. A p99 ratio compares the writes during a move with those of 30 s without one.

| Scenario | Target | Standard throttle | Slow throttle | Result |
| --- | --- | --- | --- | --- |
| `sync` | First attempt, ten checkpoints, 80% of the spare bandwidth, p99 at most 1.25× | First attempt; 23 to 24 checkpoints; 92, 88, 90% of 61 MB/s; 1.07, 0.88, 0.84× | 95% of 30 MB/s; 0.92× | Met |
| `repair` | The same | 84, **62**, 86, 81, **76**, **63**%; 1.23, 1.09, 1.12, 1.19, 0.94, 0.94×. One run's read p99 was **1.28×**. | 89%; 1.02× | **Missed in four of seven** |
| `repair-priority`, 400 MB | The repair ends first | By 7.9 s, after 9.6 s | | Met |
| `ten-syncs` | The cap holds; at most 1.2× is sent; no stall | 32.0 of 32 MiB; at most 1.01×. Longest pause 143, 194, 154 ms, against 100, 139, 100 ms without a move; p99 1.03, 1.50, 1.00×. | | Met, with longer pauses |
| `source-restart`; `receiver-restart` | At most 5% is sent again | 0.01%; 0.12% | | Met |
| `checkpoints`, 200 MB; 2 GB | No growth with size | 10.2; 9.7 MB written per checkpoint, log included. p99 19; 17 ms. | | Met |
| `primary-kill` | Writes resume within 1 s | 0.14, 0.13, 0.15 s | 0.23 s | Met |
| `primary-pause` | The same | 0.74, 0.71, 0.75 s | 0.74 s | Met |
| `soak` | No failover in 30 minutes | None, with 37 syncs | | Met |
| `replica-failure`, slow | p99 at most 1.25× | 0.76 to 1.15× in six runs | 1.08× | Met |
| Dead | The same | **1.51, 5.86, 1.63**, 1.15, 0.90, 1.08× | 1.02× | **Missed in three of seven** |
| Restarting and catching up | The same | 0.62 to 1.17× in six runs | 0.96× | Met |
| `planned-failover` | 50 ms, no error | Longest pause over five handovers: 31, 36, 40 ms | **59 ms** | **Missed when slow** |
| `restart` | Report | 0.95, 0.82, 0.98 s per GB; 0.49 to 0.59 s per million keys; 123 to 147 s projected for 150 GB | 1.87 s per GB | |

- The three misses with a dead replica ran side by side and contain the same stall of about 280 ms. It hit five independent clusters at one
  instant, so the VMs' network is the likely cause. The other three runs are repeats.
- Without any handover, the longest pause was 32 to 43 ms, and 61 ms with the slow throttle.
- The soak wrote values of 4 to 16 KiB in a closed loop to a 500 MB shard, at 80 MiB/s, 1,500 IOPS and 500 Mbit/s, with `--min-transfer-rate 100MB`
  to saturate them. The shard committed writes in every 500 ms interval, but **single connections stalled for up to 4.4 s**, probably in TCP's
  retransmission backoff.

The [pacing journal](background-pacing.md) describes the attempts on the repair.

### The cost of a move

These figures describe 0.3.0. The moves are those of `bench/moving-shard` with 1 GB of values, at 12,000 requests/s on a shared 8-core VM, in three alternating runs.
[The journal](bulk-path.md) has each change's gain.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Sync: CPU seconds per GB on the source and the receiver, with the receiver's log and index loading | 4.5, 4.0, 3.6 | 2.9, 2.4, 2.4 |
| Migration: MB/s under a ceiling of 202 | 84, 87, 85 | 155, 168, 166 |
| Migration: CPU seconds per GB on the three targets | 17, 15, 16 | 8.1, 6.1, 7.1 |

The transfer alone takes 1.3 s per GB in a profile, against a floor of 0.7 to 0.9. With 1 GB a migration met every gate at 20,000 requests/s, with 7,100 writes/s per core. With 2 GB on that VM it moved 164 to 175 MB/s, but
**missed the p99 gate** at 20,000 to 45,000 requests/s, with 21 to 32 ms.

The next figures are single runs on five shared VMs of 3 and 4 cores, with the standard throttle and a 60,000-byte MTU. They had no read-back.

| Benchmark | Spare bandwidth used (target 80%) | Write p99 (target 1.25×) |
| --- | --- | --- |
| `bench/moves sync`, 1 GB; two syncs | 87%; **74%** | 1.08×; **1.47×** |
| `bench/moves repair`, 1 GB | **77%** | **1.50×** |
| `bench/fleet` with TLS, four shards at 1,800 writes/s: a migration; a replacement | Replacement: 50 MB/s, or 86% | 31; 34 ms. That is 1.1 and 1.2× the phase before them, which had background work, and **1.5 and 1.6×** the phase after them. |

### Migrating one sorted set

    bench/moves migrate-set migrate-set migrate-set migrate-set migrate-set --data-size 100MB --members N --phase-seconds 6

Each row has five migrations, at half of the capacity and with no transfer rate set: three into an idle shard, and two back into the shard that
takes the other half of the writes. The [hold and the delay](../docs/benchmarks.md) measure the handoff's pause at the source and at a client.

| Setting | Members; size | Writes/s | Into an idle shard, s | Into a loaded one, s | Hold, ms (most round trips) | Delay of a redirected write, ms | Peak memory before; during, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Loopback | 500,000; 40 MB | 67,600 | 1.6, 1.2, 1.3 | 3.2, 3.0 | 1.8-4.5 | 1.3-7.1 | 111; 111 |
| | 5 million; 340 MB | 49,700 | 3.4, 2.3, 3.7 | 5.0, 5.3 | 2.5-5.3 | 1.0-**11.8** | 112; 113 |
| | 10 million; 660 MB | 47,100 | 4.8, 3.0, 3.6 | 7.2, 8.3 | 2.7-4.6 | 3.2-8.3 | 123; 125 |
| | 50 million; 3.1 GB | 33,500 | 17, 20, 25 | 23, 21 | 1.5-4.3 | 2.5-7.6 | 558; 616 |
| Standard throttle | 500,000; 40 MB | 11,300 | 1.9, 1.9, 1.8 | 3.6, 3.4 | 8.6-12.4 (7.2) | 11-16 | 106; 112 |
| | 5 million; 320 MB | 6,700 | 5.5, 4.8, 4.8 | 9.0, 12.5 | 10.4-13.5 (8.4) | 9-**25** | 106; 114 |
| | 50 million; 3.1 GB | 5,700 | 39, 39, 49 | 101, 68 | 6.3-17.3 (9.2) | 9-17 | 537; 567 |
| Slow throttle | 500,000; 40 MB | 4,500 | 2.5, 2.5, 3.1 | 3.8, 4.4 | 13.6-15.9 (7.6) | 11-22 | 100; 100 |
| | 5 million; 320 MB | 2,900 | 9.2, 9.1, 8.6 | 13.6, 12.4 | 11.7-19.6 (5.8) | 10-26 | 95; 101 |

| Target | Measured | Result |
| --- | --- | --- |
| 10 million members in 10 s on loopback | 3.0 to 8.3 s. At `c47ebbe`, on a slower VM with 22,700 writes/s: 6.2 to 9.9 s, with holds of at most 4.2 ms and a write p99 of 13 to 121 ms. | Met, narrowly on that VM |
| 5× Kvrocks without its rate limit, into an idle shard | Standard: 12× (Kvrocks 67 s). Slow: 8× (76 s). Loopback, 10 million members: 14× (70 s). | Met |
| A hold of at most 10 ms on loopback, or ten round trips on VMs | All 45 handoffs, each with its first hold | Met |
| The same limit for a redirected write, including its retry | 42 of 45; the others took 11.8 ms, and 10.1 and 15 round trips | **Missed three times** |
| Other slots see no pause | In all 45, another slot committed writes within the hold | Met |
| Flat memory | One migration added at most 12 MiB under a limit of 128 or 143 MiB, and 76 MiB under 715 MiB | Met |

Each Kvrocks figure is one run on other machines of the same kind, against pinkv's slowest, and the loopback one shared its machine with other work.
Kvrocks' fastest run at the standard throttle, 47 s, gives 8×. The members have a common prefix, so their files compress by 1.8× on the link.

On VMs the write p99 during a migration was at most 1.25 times that before it in 21 of 25 runs, and otherwise up to 4.0 times; the slowest write took 451 ms.
**On loopback, where all six copies share one disk, the p99 rose from 4-62 ms to 10-195 ms.**

The first three rows ran on an idle 32-core VM with `--phase-seconds 3`, and the fourth on an 8-core VM. No run had a wrong answer or a client error.
The read-back and `pinkv verify` passed after each row.

### Migrating one slot of 68

`bench/moves migrate-slot migrate-slot migrate-slot --phase-seconds 6`. A slot has 29.4 MB of values, and the target is to read at most twice that, plus the log
tail. The kernel counts the reads.

| Throttle | The export alone, without load | Under load: the exporter's reads; the tail, MB | Another replica's reads meanwhile, MB | Result |
| --- | --- | --- | --- | --- |
| Standard, 35,000 writes/s | 1.30×, 1.36×, 1.40× | 43, 63, 68; 25, 42, 48 | 6, 14, 11 | Met |
| Slow, 18,900 writes/s | 1.26×, 1.29×, 1.32× | 37, 50, 54; 16, 35, 38 | 0, 0, 0 | Met |

An export reads 2 to 3% more than it sends. It sends overwritten values that compaction has not removed yet, so the ratio grows with the shard's garbage.
These runs were stopped before their read-back ended.

### Ten times the data

`sync restart --rate 400`, unthrottled, with sessions of 4 to 16 KiB and 500 MB of memory.

| Files | Sync | Peak memory | Write p99 before; during | Restart |
| --- | --- | --- | --- | --- |
| 1.6 GB | 16 s, 97 MB/s | 326 MiB | 14; 13 ms | 0.3 s |
| 15.6 GB | 129 s, 122 MB/s | 380 MiB | 12; **18 ms** | 2.6 s |
| 20.2 GB | 175 s, 115 MB/s | 386 MiB | 8.2; **11.2 ms** | Not measured |

The rate and the memory hold, but **both large syncs missed the p99 target**, at 1.54 and 1.37×. The 20 GB sync ended on its first attempt,
across 92 checkpoints, and passed the read-back and `pinkv verify`. During the 15.6 GB sync, another replica was still catching up on about 4 GB of the preload.

Version 0.3.0 synced 18.2 GB in 172 s, at 106 MB/s, on VMs with 3 cores. Its write p99 was 0.84 times that before the sync, and its peak memory 429 MiB. That is one run, without a read-back.

### Peers

`--product NAME`, standard throttle. Kvrocks was preloaded without synchronous writes for its sync. Each runs at half of its own capacity.
Valkey and Redis hold all data in memory, so their load in the sync is six times that of pinkv, and the rows do not compare equal work.

| | pinkv | Valkey | Redis | Kvrocks |
| --- | --- | --- | --- | --- |
| `sync`: requests/s | 4,500 | 27,400 | 27,100 | 400 |
| Duration | 50 to 52 s | 91 s | 101 s | 51 s |
| Write p99 before; during | 18 to 24; 17 to 20 ms | 57 ms; 21 s | 40 ms; 5.2 s | 320 ms; 2.0 s |
| `migrate-set`, 5,000,000 members: writes/s | 6,700 | 14,600 | 13,600 | 680, 725 |
| Duration | 4.8 to 5.5 s | 65 s | 37 s | 47, 67 s |
| Slowest write | 36 to 44 ms | 454 ms | 131 ms | 169, 295 ms |
| `primary-kill`: write outage | 0.13 s | 22 s | 22 s | Needs a controller |

## A machine fails at peak

`bench/fleet` with a `fault` phase, on 4-core VMs with the standard throttle. Version 0.2.0 ran at 2,600 writes/s per shard, and 0.3.0 at 5,800. The journal has
[every run](load-balancing.md#measured).

| Event | Target | 0.2.0 | 0.3.0 | Result |
| --- | --- | --- | --- | --- |
| A machine is lost for 30 s | Within the gates after 5 s | The p99 grows to 23 to 26 s | No backlog; the worst shard's p99 is 86 to 354 ms over the fault, and 36 to 95 ms without one. Six runs. | **Missed**, on these VMs also without a fault |
| It returns | Even load within 60 s | Not within 70 s | 8 to 31 s | Met |
| A primary's disk falls to 10 IOPS, at 100 writes/s per shard | Writes resume within 2 s | 5.7 s | 1.0 to 1.1 s | Met |
| The same under heavy load (1,800 writes/s for 0.2.0) | The same | 8 to 25 s | 1.5 to 1.9 s | Met |
| A primary is killed; paused. One shard, 10,000 writes/s, unthrottled. | No worse | 64 to 101; 652 to 695 ms | 54 to 91; 647 to 716 ms | Met |
| A primary is frozen: `bench/client-outages`, on one busy machine | 2 s through [stock clients](../docs/clients.md) | The whole freeze | 0.7 to 1.0 s with client timeouts; otherwise the whole freeze | **Missed** with default settings, and by GLIDE |
| 9,000 clients connect: `bench/reconnect-storm`, on one VM | A PING within 100 ms | 3.0 to 6.5 s | 96 to 197 ms | **Missed** |

## Real size

    bench/moves many-keys --data-size 2400MB --rate 20000 --phase-seconds 12 --node-flag=--memory=12GiB --hosts ...
    bench/moves large-range --members 130000000 --data-size 10MB --rate 10000 --phase-seconds 12 --node-flag=--memory=4GiB --hosts ...

One shard with 68 slots, on four unthrottled AMD EPYC VMs whose hosts ran other benchmarks. Each ran once, on a development build of 0.3.0 that lacks the faster transfers.

| | `many-keys`, 4 cores | `large-range`, 2 cores |
| --- | --- | --- |
| Data; disk; index memory | 200 million keys; 13.2 GB; 6.7 GB | 130 million members; 8.3 GB; 0.27 GB |
| Sync; its longest stall | 112 s; 21 ms | 39 s; 37 ms |
| Write outage of a failover | 0.13 s | 0.13 s |
| Restart of one node, until it has caught up | 8.3 s | 1.8 s |
| Restart of all nodes, until the first write | 11.0 s | 1.2 s |
| Migration of one slot; its longest stall | 191 MB in 5.9 s; 36 ms | 8.1 GB in 340 s, in two attempts; 166 ms |
| Wrong answers and lost writes; `pinkv verify` | None; equal | None; equal |
| Read back at the end | 40%, then stopped | All |

### Restart

Seconds after SIGKILL, in three alternating runs on the same files. The target is four times sooner.

| Data | Until | 0.2.0 | 0.3.0 | Ratio |
| --- | --- | --- | --- | --- |
| 200 million keys, 4 cores | One copy is open | 49.2, 44.3, 50.4 (dc1e1e0) | 12.1, 11.6, 11.9 | 4.1 |
| 60 million keys, 8 cores | One copy is open | 11.6, 11.7, 12.1 | 5.1, 3.2, 3.0 | **3.7** |
| | The first write, with all three copies on that VM | 15.6, 12.3, 13.1 | 6.1, 6.3, 5.3 | **2.1** |
| 2 GB of mixed values in 16,384 slots, 8 cores | One copy is open | 1.47, 1.58, 1.59 | 0.67, 0.60, 0.61 | **2.6** |
| | The first write, with all three copies on that VM | 3.2, 2.8, 3.3 | 2.3, 2.8, 2.8 | **1.2** |

The first touch of memory limits the large shards on these VMs, and replaying the log limits the small one. [The journal](index-loading.md) has the details.

## Scale

### The fleet at 180 nodes

    bench/fleet --hot-spots drive INDEX load warm:steady=40 8300:steady=20,replace+migrate,loss 16600:steady=15

One run each of [`bench/fleet`](../docs/benchmarks.md) on 4-core VMs, with default settings and 1 GB of values per
shard. Speeds differ by up to a factor of 2 between these VMs, and their network is a tunnel. The run
at 180 nodes preceded the current pacing of links and `cpu_starved`; that at 60 nodes has both.

| | 180 nodes, 240 shards | 60 nodes, 80 shards |
| --- | --- | --- |
| Writes/s; per server core | 2.01 million; 24,400 | 0.68 million; 25,900 |
| Write p50; p99 at rest | 11.8; 74 ms | 11.3; 32 ms |
| Shards within the gates of 18 and 58 ms, at rest | 8 | 30 |
| Writes/s at twice the load | 3.75 million | 1.33 million |
| Migrations of 370 MB: the median; the last | 16; 32 s | 10; 15 s |
| A replacement of 6 GB | 95 s | 36 s |
| A lost machine's 6.5 GB, after `drain-node`; the longest stall | 29 s; 1.1 s | 26 s; 1.2 s |
| The same on throttled disks and links | 166 s; 1.1 s | 53 s; 1.7 s |

**The target that every shard meets the gates is missed.** The slowest shards had a primary or a
load host on a VM that lost CPU time. Throttled, the load takes 90% of the fleet's read IOPS, and a few
shards fall up to 30 s behind. No answer was wrong; the data was not read back.
[The journal](where-the-time-goes.md) has each phase beside its hardware limit.

### SETs in memory

These figures predate the input tick and loop packing.

| Target at 180 nodes and 240 shards | Measured on VMs | Result |
| --- | --- | --- |
| 2 million checked durable writes/s while a node is replaced, slots rebalance and a machine dies | 2.04 million in each of the 46 s | Met |
| In that run, each shard's p99 ≤ 10 ms and p99.9 ≤ 50 ms, plus two idle p99 round trips of 7.4 ms | 214 of 240 shards meet both. A shard's p99 is 18 ms in the median and 185 ms at worst. | **Missed** |
| A ceiling of 4 million writes/s | 26.9, 26.7 and 27.0 million | Met |
| Per node, ≥ 0.9× the throughput at 12 nodes | 0.96×, against fifteen 12-node clusters on the same VMs | Met, in one comparison |
| A lost zone fails over within 3 s | 2.1 and 1.9 s | Met |

Every server is a VM with 4 AMD EPYC cores and 16 GiB. Their speeds differ by up to 2×, and their network is tunnelled through their own cores, with a round
trip of at least 2 ms. Three zones, with no added delay, each have one etcd 3.4 member. A node holds four copies, and runs with
`--threads 2 --memory 2GiB --segment-size 16MiB --lease-cap 4GiB --checkpoint-interval 10s`.

The load is 256-byte SETs on 250,000 keys per shard, so **the data fits in memory**. Each generator writes Zipf 0.99 keys in its own slots, so there is no hot shard.
No run had a wrong answer or a lost write.

    bench/scale local --nodes 180 --shards 240   # all steps on one machine; PINKV_PORT_RANGE needs 5,500 ports

    # The ceiling: one generator on each server
    bench/scale --seed SEEDS load INDEX COUNT --keys=333333 --threads=1 --connections=4 --pipeline=2048 --json=INDEX.json
    # The moves: one generator VM per six nodes
    bench/scale --seed SEEDS round-trip
    bench/scale --seed SEEDS load INDEX COUNT --keys=2000000 --threads=1 --connections=2 --pipeline=1024 \
        --rate=68040 --batch-interval=2ms --duration=60s --json=INDEX.json
    bench/scale --seed SEEDS moves OLD NEW FAILING   # meanwhile, stop FAILING with SIGSTOP
    bench/scale report *.json

| Nodes | 12 | 45 † | 180 |
| --- | --- | --- | --- |
| Closed loop, thousand writes/s per node | 155 (139 to 170 by cluster) | 174, 175, 172 | 150, 148, 150 |
| Its p99 on the median generator; longest stall | | 110 to 114 ms; 0.9 s | 124 to 129 ms; 1.6 s |
| Open loop during the moves, writes/s | 136k † | 510k | 2,041k |
| Its p50, p99 and p99.9 on the median generator, ms | | 6.1, 14, 30 | 6.8, 20, 32 |
| The same, worst generator | 7.6, 19, 50 † | 8.8, 20, 230 | 8.0, 50, 176 |
| Its longest stall of a slot | | 0.74 s | 0.84 s |
| Replacement, drain and rebalance end after, s | 14, 11, 24 † | 25, 25, 63 | 18, 20, 47 |
| Longest stall after losing a zone, at that rate | | 1.4, 2.1 s | 2.1, 1.9 s |

† A slightly earlier build on other VMs. VMs are faster when fewer of them run, so only the closed-loop figures at 12 and 180 nodes are comparable. At 45 nodes the load
ended before the rebalance.

The closed loop at 180 nodes is three consecutive windows of 8 s. At 12 nodes it is one such window, and the only run whose data was not read back. `pinkv verify` passed at
45 and 180 nodes. In the 5 s before the moves, the median generator's p99 at 180 nodes was also 20 ms, so the moves add little. Without
`--batch-interval`, the tunnels add about 3 ms to the p50 and 8 ms to the p99.

`moves` replaces one node, drains the dead one, migrates half the slots of every eighth shard, and then runs `rebalance`. A lost zone's processes and etcd's leader are
paused for 8 s. Writes in flight to a lost primary have unknown outcomes.

### Control plane

    bench/scale --seed SEEDS control ETCD_URLS; bench/scale usage NODE_PID
    bench/scale fan-out ETCD_URLS --watches 42 --elections 444
    build/release/simulated_scale --nodes 1000   # 16 minutes and 11 GiB

| Idle cluster | 12 VMs (version 0.1.0) | 45 VMs † | 180 VMs | 180 nodes on one busy 32-core machine |
| --- | --- | --- | --- | --- |
| TCP payload that a node sends, kB/s | 3.5 to 4.1 | 4.0 | 3.4 to 3.6 | 3.9 |
| CPU of a node, % of a core | 2.9 to 3.6 | 3.3 | 3.0 to 3.6 | 1.4 |
| etcd requests/s; cores of all members | 6; 0.11 | 23; 0.12 | 71; 0.19 | 90; 0.31 |
| A route change reaches every node, polling included: median and worst of 5, ms | 22, 22 | 27, 27 | 35, 43 | 69, 152 |
| `pinkv status --json`, ms | 51 | 121 | 192 | 151 |

On the one machine, at 2,000 writes/s, a paused zone failed over in 1.6 s, and the moves and `verify` passed.

The following figures are **simulated**, with production nodes and no client load. Virtual time includes no CPU time. The simulated etcd has unlimited capacity and
survives the zone.

| Simulated nodes (shards) | 12 (16) | 45 (60) | 180 (240) | 1,000 (1,333) |
| --- | --- | --- | --- | --- |
| Idle traffic per node, kB/s | 3.6 | 3.6 | 3.7 | 3.7 |
| All records in etcd, kB | 14 | 51 | 208 | 1,165 |
| First start: etcd requests | 351 | 1,336 | 5,468 | 28,865 |
| Zone loss until every node knows every new primary, ms | 628 | 628 | 667 | 709 |
| Its etcd requests; kB of changes that each node receives | 18; 5 | 63; 20 | 226; 80 | 1,424; 448 |

`fan-out` replays the 1,000-node zone loss to a **real** etcd of two remaining 4-core members. It commits the 444 elections and delivers them to the 42 watch relays in
0.9 to 1.0 s; with a watch on each of the 667 surviving nodes it needs 6.2 to 6.3 s. An election in etcd itself adds 1 to 2 s.

## Overload

`bench/sale --shard-size 600MB --scenarios surge failover stock-clients` limits each node's disk to 500 reads
per second, or 300 for the stock clients. Goodput is the requests answered within 1 s, as a share of
the closed-loop capacity, over a surge of 20 s (15 s for stock clients) that starts at once. These
are single runs on a 32-core VM whose load exceeded its cores. The target is 90%.

| Clients | 2× the capacity | 3.5× | Goodput is back after the primary's death |
| --- | --- | --- | --- |
| 5,000 serial | 97% | 90% | 2.0 s |
| 3,000 with pipelines of 16 | **81%** | **83%** | 2.5 s |
| 32 multiplexers | 101% | 111% | 2.5 s |
| redis-py; ioredis; node-redis | | 102%; 98%; 105% | |
| GLIDE, within its timeout of 250 ms | | **81%** | |

No election happened, latency was normal 2 s after each surge, and every answer was right.

**A shard that is limited by its CPU misses the target.** Reading a request and refusing it is not
free, so thousands of connections that each send small packets can use up the event loop. At 1.75×
from 3,200 such connections the goodput was 2 to 25%. With `--bottleneck cpu`, 32 multiplexers kept
96% at 2× and 47% at 3.5×, and serial and pipelining clients 25% and 6% at 3.5×.


## Resizing and hot shards

`bench/sale --scenarios resize hot-shard`, with checked answers. These are single runs of processes
on one 32-core machine that was busy with other work, so they do not show the latency gates.

| Scenario | Result |
| --- | --- |
| 9 to 12 nodes and 12 to 16 shards of 50 MB, with `max-transfer-rate` as the bandwidth | 0.94 times the new nodes' share of the data files, at 89% of their bandwidth |
| Back again, with `--drain` | 0.83 times the leaving nodes' data files, at 84% of their bandwidth |
| One of 16 shards at 20 times the mean; 250 MB, and half a core per node | The relief ran from 26 to 40 s. Answered requests rose from 76% to 99.9%, but the p99 after 60 s was 643 ms, against 37 ms under even load. |
| An even load, and a hot spot that moves every 15 s | No slot moved. |

## TLS

`bench/tls-cost --seconds 2`: CPU microseconds per request, summed over the three nodes of one shard, with 64 connections and values of
256 bytes. Medians and ranges of six alternating runs on a 32-core AMD EPYC with a load average above 120, hence the noise.
The figures of this section date from commit `c66a781`.

| TLS on | GET | GET, pipeline 16 | SET | SET, pipeline 16 |
| --- | --- | --- | --- | --- |
| No port | 24.2 (20.7-30.6) | 3.1 (2.9-3.5) | 53.6 (49.5-73.2) | 10.3 (8.9-13.8) |
| Client ports | 30.3 (26.2-38.3) | 3.7 (3.0-4.2) | 70.6 (58.1-76.9) | 10.4 (8.6-11.7) |
| Peer ports | 26.5 (18.8-34.9) | 3.3 (2.3-3.5) | 56.5 (51.0-68.6) | 10.0 (9.0-11.5) |

Handshakes run on the event loop, and share it with requests. Their key exchange follows `Groups` in the system's OpenSSL configuration: with a P-256 certificate, a
new connection cost the node about 0.8 ms with X25519 or P-256, 4.4 ms with P-384, and 0.1 ms without TLS.

## Streams

In `bench/throughput stream-queue --queue-items 110000000`, adding, reading, acknowledging and trimming
an item took 10.1 µs of the primary's CPU time in the first tenth, and 8.9 µs in the last. In
`bench/throughput commands`, those four operations, the claims and the range reads took 0.3 to 1.6
times the CPU time of Valkey. XINFO GROUPS, XINFO CONSUMERS and XGROUP took up to 2.6 times, and
creating, dumping or copying a small stream up to 4.9 times. These figures are from a busy VM with 32
cores; [the journal](../docs/streams.md) has each one.

