# Writes per core on a moving shard

## Problem

The figure was 5,900, at 20,000 requests/s: 100 µs of CPU time per request over all copies, against 10 µs in memory. We expected an order of magnitude from cold reads.
That was wrong. 0.2.0 reached 14,800 with tuned settings. With default settings the figure is now [17,000 to 18,600](#the-closing-measurement), which misses its target.

## Where the time went

At 30,000 requests/s on a busy machine, before any change:

| Node | Cores | Largest costs |
| --- | --- | --- |
| Primary | 0.87 | Half in the kernel. No function of ours above 2.3%. |
| Receiver | 0.62 | Copies and their page faults |
| Source | 0.36 | Wakeups, the socket copy, checksums |
| Other replica | 0.28 | Range merges (20%), wakeups, and the kernel worker for log writes (13%) |

The sync and the commits cost about a core at any rate. So the figure mostly follows the highest rate at which the p99 holds.

That rate is limited by the primary's loop. A request passes through about four turns, and near saturation a turn takes over a millisecond, most of it for 128 sockets (inferred from
the CPU costs and median latencies). Long background steps were not the cause: in 13 s at 50,000 requests/s, the six costliest kinds of step exceeded 1 ms four times, and never 1.3 ms.

## Each change alone

| Change | Own gain | Evidence |
| --- | --- | --- |
| [Packed section directories](section-list.md) | 53 of 312 MB; writes are no longer refused | The same data directory |
| [Two cache queues](value-cache.md) | 10 to 14% fewer value misses | Deterministic replay |
| [Score cache](score-cache.md) | A quarter fewer leaderboard reads | One run |
| [Loading a member before its lock](member-prefetch.md) | About 0.7 ms of leaderboard latency | One run |
| [Huge-page buffers](disk-buffers.md) | A quarter less disk write latency | One run |
| [Socket backlog in pieces](disk-buffers.md) | 13% of the receiver's profile | One run |
| [`wakeup-interval`](wakeup-interval.md) | 21% of the primary's CPU time below saturation, none at saturation | Three runs, busy machine |
| The same in the generator, a change to the benchmark | A fifth of the primary's kernel time | Three runs, busy machine |
| [Deleting files in steps](file-deletion.md) | Longest stall during a deletion 9 instead of 150 ms | Four alternating runs, idle VM |
| [A reserve of huge pages](huge-page-reserve.md) | Fewer turns of 10 ms; no gain in the percentiles | Three runs on each of two machines |
| A seeding copy gets its log in 128 KiB chunks | The receiver uses 0.43, 0.40, 0.45 instead of 0.47, 0.50, 0.49 cores: 3% of the total | Three alternating runs, busy machine |
| A finished segment's index entries are prefetched in batches, one level at a time | That step is 1.2, 1.6, 1.4% of a replica's profile, instead of 2.8, 2.8, 3.2% | The same runs |
| Finer memory shares that follow the sizes of the data | None shown: 9,800, 10,700, 9,500 against 10,700, 9,000, 9,100 writes/s per core | The same runs. It is a choice of constants, so nothing could be removed. |
| Each slot's key count in one array | `INFO` on 16,384 slots takes 0.52, 0.61, 0.41 instead of 0.93, 1.24, 0.96 ms; `PING` takes 0.3 | Busy machine, not alternating. The benchmark polls that count five times a second. |

Together, at an equal 25,000 requests/s and with the same generator, the first eight and the group commit gave 1.5 times the baseline's writes per core.
The benchmark also lowered the sync's ceiling from 1.6 to 1.35 times the gate, for every commit that it measures.

## What gained nothing

| Attempt | Result |
| --- | --- |
| Prefetching the index entries of all connections of a turn together | The index's share of the profile was 8.2 and 8.7%, against 11.5 and 8.5% |
| A commit interval of 3 instead of 2 ms | 14,600 against 15,800 writes/s per core, in a run that the host disturbed |
| `send-threads=1` | The median latency fell from 7 to 4 ms, but writes per core by 24% |
| A checkpoint every 700 instead of 210 ms, with a slower sync | 3%. The benchmark keeps its rule for the interval. |
| [Sharing one send between reads and writes](wakeup-interval.md); [sector-sized reads, the heap on huge pages](disk-buffers.md) | No gain shown |
| Profile-guided optimization, trained on this benchmark | Six intervals of 10 s with both clusters running at once: 9% less user time on the primary, 3.6% less on all copies. Not worth a training run in every build. |
| mimalloc; glibc's heap on huge pages | Three such intervals, cores of all copies: 0.73 and 0.72, against 0.71 |
| [An admission queue](admission-queue.md) | Lower latency only beyond the gates |

## Compaction did not run

A fresh shard has no garbage, and a trial writes about 100 MB, so the first results had no value compaction. The benchmark now overwrites values until compaction has replaced a tenth of the shard,
and checks that it goes on during the syncs. We first required that of every trial. But one compaction can reclaim more than one trial produces: 11 of 24 trials of 17 s had none, and a
search for the highest rate would have answered that by lowering the rate.

The earlier figure was 16,400 on 1.25 GB without compaction, but only 3 of 12 trials met the gates, and 4 had a p99.9 above 50 ms. On 2 GB with compaction and the two stall fixes, 8 of 12 do, and none has such a p99.9.

## Open

- The p99 gate depends on the machine. The primary is at least 80% busy at any of these rates, and a VM that is a third slower missed the gate even at 20,000 requests/s with default settings.
- A connection parses no new request while it waits for a cold read, so a request can wait for two reads.
- Latency could not be measured on the shared machine, where the generator's own p99 lag was 2 to 5 ms, even with the data on tmpfs.

## The figures of 0.2.0

    make && bench/moving-shard --rate 30000 35000 40000 45000

**pinkv does 14,800 writes/s per core within the gates (14,600 to 16,000 in three runs), which misses the target of 5 times the best peer.** No peer meets the gates. Without a move, durable Redis did
26,800 on the same kind of VM with 1.25 GB, in one separate run, so the ratio is about 0.55.

The shard has 2 GB of values, four times a node's memory, and 10 million members. One VM (32 AMD EPYC cores, one virtual disk) ran `a4b2297` with the benchmark's
batching settings (fixed groups of 2 ms, a wakeup interval of 0.4 ms), which are not the server's defaults. Each cell lists the three runs. Bold marks each run's best trial that met the gates and included a value compaction.

| Offered requests/s | Writes/s per core, thousands | Write p99 (limit 10 ms) | Write p99.9 (limit 50 ms) | Compacted, MB | Runs within the gates |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 12.0, 12.4, 11.2 | 6.1, 5.9, 17 | 10, 29, 26 | 349, 0, 0 | 2 |
| 35,000 | 13.8, **14.6**, 12.4 | 6.5, 5.3, 18 | 10, 7, 28 | 0, 325, 340 | 2 |
| 40,000 | **14.8**, 14.9, 14.1 | 6.9, 8.3, 27 | 11, 15, 41 | 290, 0, 0 | 2 |
| 45,000 | 16.4, 15.7, **16.0** | 8.5, 13, 8.8 | 21, 19, 14 | 0, 276, 275 | 2 |

Every trial met the p99.9 gate, but **four of twelve missed the p99 gate**. The host delayed the virtual CPUs by 13, 52 and 115 s in the three runs.
The syncs ran at 170 to 178 MB/s over more than 50 checkpoints. In each run's highest passing trial, the longest stall was 23 to 39 ms; the primary used 0.82 cores, the sync's source 0.30, the other replica 0.15
and the receiver 0.38. Every run read all data back, passed `pinkv verify` and peaked at 413 of 477 MiB or less.

`baseline` alternated with those runs. In a closed loop without a move it did 24,300 to 31,600 writes/s per core, against 40,000 to 53,500. Each of its runs ended in its first sync, at 15,000 requests/s,
for a reason that was not recorded.

    make && tools/install-peers && bench/moving-shard --node-flags= --rate 20000 25000 30000 35000 --peers

This command compares all products in one run, with pinkv's default settings. It ran once, at `c47ebbe`, on a slower VM. **No product met the gates there.** The peers are durable, with no memory
limit and without `io-threads`.

| Product | Closed loop without a move: writes/s; per core | Sync: offered requests/s | Writes/s per core | Write p99; p99.9, ms | MB/s |
| --- | --- | --- | --- | --- | --- |
| pinkv | 41,100; 30,000 | 20,000 | 6,300 | 16; 31 | 176 |
| | | 35,000 | 10,400 | 40; 51 | 156 |
| Valkey | 34,100; 19,900 | 2,500 | 760 | 12; 253 | 48 |
| Redis | 33,200; 18,800 | 2,500 | 710 | 28; 251 | 36 |
| Kvrocks, which scans for a rank | 160; 35 | 2,500 | | Stopped answering | |

At its lowest rate, pinkv did 0.32 times Valkey's writes per core without a move. Kvrocks shared the machine with a build.

## Making the benchmark strict

- **Default settings only.** Any other node flag fails a gate.
- **Compaction in every counted move.** We first ran several moves in one window. A replaced copy now stays on disk until three voters have verified their files, so the
  next move could reuse it, and overlapped that verification. A trial now repeats whole moves, each after the old copy is gone, until one has had a compaction. Every one of them
  must meet the gates. Including the verification in the window was rejected: it uses less CPU per second than the transfer, so it would have raised the figure.
- **A migration** of half of the slots goes to a shard on three other nodes, and all six count. On shared nodes it would have measured two copies per loop.

The next section's figures predate the script's first run at full size. They come from one sync per run with its node settings.

## Four small changes, each alone

1.3 GB, 5 million members, 35,000 requests/s, three runs on a VM whose primary was saturated at that rate. Each cell lists cores. The variants ran in this order after restarts, so later ones
moved a slightly larger shard.

| Variant | Primary | Source | Receiver | Writes/s per core, thousands |
| --- | --- | --- | --- | --- |
| Before (cf33cdd) | 0.96, 0.98, 0.98 | 0.34, 0.35, 0.35 | 0.45, 0.43, 0.45 | 10.8, 10.3, 10.7 |
| A peer frame is received into its own buffer (the base of the next rows) | 0.98, 0.95, 0.94 | 0.35, 0.35, 0.35 | **0.39, 0.41, 0.42** | 10.6, 11.0, 11.0 |
| AVX2 checksums | 0.98, 0.96, 0.96 | 0.36, 0.35, 0.40 | 0.41, 0.40, 0.42 | 10.8, 11.0, 10.6 |
| A read round waits up to 1 ms for a running log write's acknowledgement | 0.93, 0.93, 0.95 | 0.34, 0.35, 0.35 | 0.38, 0.40, 0.43 | 11.3, 11.2, 10.9 |
| Frames and writes of up to 1 MiB, by the 3 ms rule (512 KiB here) | 0.97, 0.97, 0.99 | 0.34, 0.34, 0.35 | 0.39, 0.40, 0.43 | 11.0, 10.9, 10.5 |
| All | 0.98, 0.96, 0.97 | **0.34, 0.31, 0.33** | 0.41, 0.38, 0.41 | 11.0, 11.3, 11.1 |
| All, with `commit-interval` 2 ms; one run | 0.98 | 0.31 | 0.39 | 11.3 |

Only the direct receive shows a gain by itself: 9% of the receiver. A quarter of its profile had been `memmove`, because an input buffer doubled up to each frame's size and
moved its remainder afterwards. The checksum was 5% of two profiles, which is below this noise. Together the changes give about 4%. The second copy, into the file's write buffer, remains.

**Against 0.2.0 nothing is gained**: at 25,000 requests/s the figure is 8,200 to 8,500 against 8,400 to 9,000, and the write p99 9.0 to 10.8 against 4.7 to 8.4 ms. We did not isolate that regression.
The candidates are the background work's [larger share of a turn](loop-scheduling.md), the larger frames, the delayed confirmation, the [bound on reads](read-limit.md) and the merging of small segments.

## A tick, on paper

Receiving from clients only once per 2 ms tick needs a second ring, because any system call on a ring runs all of its pending receives. With the benchmark's 128 connections at 60,000 requests/s
that leaves 35,000 receives a second, against 44,000 with today's turns of 1 ms: a fifth of the socket cost. A tick pays only well above 100,000 requests/s, so the cost of a cold read has to fall first.

## Reconnecting clients

Caching the replies to CLUSTER SHARDS, SLOTS and COMMAND would still leave 9,000 × 230 KB to copy and send ahead of established clients, for 240 shards (estimated). These commands now run in a
scheduling group of their own instead. The effect was not measured.

## The closing measurement

    # In each checkout, after make and ulimit -n 20000; NEW is that of cf30957, after tools/install-peers
    NEW/bench/moving-shard --build-dir build/release --generator-dir NEW/build/release --shard-size 1300MB --members 5000000 \
      --rate 24000 30000 36000 --migration-rate 20000 --peers valkey                   # 82409a0
    NEW/bench/moving-shard --build-dir build/release --generator-dir NEW/build/release --shard-size 1300MB --members 5000000 \
      --rate 30000 36000 42000 48000 --migration-rate 24000 30000 42000 --peers redis  # cf30957

**The target of twice the best durable peer at rest is missed: the ratio is 0.56 to 0.57 in a sync and 0.35 in a migration.** `cf30957` met the gates in a sync in two of
three runs, and in a migration in one. `82409a0` (0.2.0) met them in no trial. At an equal 30,000 requests/s in a sync, `cf30957` does 1.7 times its writes per core, and at 36,000, 1.5 times.

Three alternating rounds ran on one idle VM (32 AMD EPYC cores, one virtual disk), with default settings and the data at four times the memory. Each cell lists the rounds in order.
Bold marks the trials within all gates. The rates are a fixed list, so a run that passed nowhere might have passed at a lower rate. Later commits, which add request metrics, were not timed.

| Move | Commit | Requests/s | Writes/s per core | Write p99, ms | Read p99, ms | Higher p99.9, ms | MB/s | Compacted, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Sync | `82409a0` | 24,000 | 7,956 †; 7,917; 7,785 | 11.5; 13.5; 13.7 | 10.0; 12.2; 12.2 | 58; 23; 21 | 172; 174; 171 | 0; 0; 0 |
| | | 30,000 | 9,622; 9,689; 9,188 | 16.8; 12.2; 24.3 | 15.0; 10.9; 22.4 | 24; 16; 40 | 171; 174; 170 | 0; 0; 331 |
| | | 36,000 | 11,247; 11,436; 11,064 | 19.3; 28.8; 26.8 | 17.9; 26.8; 25.5 | 28; 42; 40 | 173; 173; 169 | 250; 0; 0 |
| | `cf30957` | 30,000 | 15,247; **16,380**; **16,202** | 12.9; 9.0; 8.4 | 12.5; 8.3; 8.2 | 23; 13; 13 | 173; 177; 170 | 33; 30; 316 |
| | | 36,000 | 17,274; **18,615**; **17,135** | 11.3; 9.2; 9.9 | 10.7; 8.8; 9.3 | 16; 13; 12 | 173; 173; 173 | 35; 32; 37 |
| | | 42,000 | 18,865; 19,995; 20,712 | 14.4; 12.2; 10.6 | 14.0; 11.8; 10.1 | 28; 36; 14 | 173; 174; 171 | 46; 45; 50 |
| | | 48,000 | 18,308; 19,716; 23,673 | 23.2; 19.6; 10.9 | 23.2; 19.7; 10.4 | 35; 29; 24 | 169; 169; 173 | 248; 255; 254 |
| Migration | `82409a0` | 20,000 | 4,893; 5,052; 4,838 | 11.2; 13.0; 13.6 | 9.0; 10.4; 11.4 | 39; 26; 25 | 88; 89; 89 | 157; 417; 319 |
| | `cf30957` | 24,000 | 7,168; 8,062; **9,190** | 20.4; 10.7; 7.6 | 20.6; 9.7; 6.5 | 36; 19; 12 | 173; 175; 177 | 144; 177; 186 |
| | | 30,000 | 9,015; 9,866; **10,794** | 18.3; 11.6; 9.1 | 17.2; 10.9; 8.3 | 25; 21; 14 | 175; 176; 179 | 1,037; 526; 1,011 |
| | | 42,000 | 10,491; 12,049; 13,780 | 27.4; 20.4; 11.5 | 27.1; 19.6; 11.3 | 37; 30; 22 | 171; 174; 176 | 247; 551; 775 |

† The trial's second sync. Its first had 8,287 writes/s per core and a p99 of 7.0 ms, and met every gate except that no compaction ran.

| Closed loop without a move | Writes/s per core | Thousand writes/s | Write p99, ms |
| --- | --- | --- | --- |
| `82409a0` | 41,978; 39,345; 38,433 | 63; 59; 62 | 26; 27; 25 |
| `cf30957` | 44,309; 52,570; 54,742 | 79; 70; 75 | 15; 16; 15 |
| Durable Valkey 9.1, all data in RAM | 28,411; 32,574; 30,111 | 47; 54; 51 | 27; 23; 25 |
| Durable Redis 8.8, all data in RAM | 25,543; 30,942; 30,825 | 45; 53; 54 | 28; 24; 24 |

The ratios use the better peer of the same round. The peers have one thread, because `io-threads` [triples their CPU time per request](throughput-profile.md#the-closing-comparison). Kvrocks cannot serve the ranks.

No run had a wrong answer, a lost write or a client error, and each passed the read-back and `pinkv verify`. The peak resident size was 291 to 295 of 310 MiB, against 268 to 272 for `82409a0`.
In each run's reported trial, the longest stall of a slot was 34, 17 and 15 ms in the sync and 43, 27 and 19 ms in the migration. For `82409a0` it was 74, 30 and 30 ms, and 75, 41 and 52 ms.

### The remaining distance

The target is about 62,000 on this VM. At rest and without a latency gate, pinkv does 1.7 times the peers' figure, so it would miss the target even if a sync were free.
Median cores in a sync at 36,000 requests/s:

| Node | `82409a0` | `cf30957` | Floor, estimated from probes |
| --- | --- | --- | --- |
| Primary | 0.95 | 0.75: 21 µs per request | 0.23, at the [6.4 µs](input-tick.md#what-remains) that only a much higher rate allows |
| Both replicas, one of which is the source | 0.55 | 0.27 | 0.18, of which 0.10 sends the files |
| Receiver | 0.42 | 0.21 | 0.06, without index loading |

The other copies halved their cost, and the primary saved a fifth. Its p99 is already 8 to 9 ms at 30,000 requests/s, so the gate ends the search while the primary is three quarters busy.
The same trial differs by up to 2.7 times in p99 between rounds, although the host delayed the virtual CPUs by at most 2.5 s per run. We did not isolate the cause.

### A rehearsal

One run of `90032bc` on another such VM gave 15,121 writes/s per core in a sync at 30,000 requests/s (p99 8.8 ms), 21,343 at 45,000 (11.2 ms), and 10,026 in a migration at 30,000 (10.4 ms).
Valkey did 33,308 and Redis 33,919. **Its migration at 45,000 requests/s had a p99 of 4.6 s**, at 128 MB/s. Commit `e990f73` then changed the pacing of a migration's tail, and the three trials
at 42,000 above had no such stall. We did not repeat 45,000, so it is not shown that this was the cause.

## Fixed rates and pooled moves

**Problem.** The figure followed a search with steps of 19%, and one move's p99 decided each step.
One stall of 20 ms could therefore change the result by a fifth or more. The ratio also compared unlike
loads: pinkv in an open loop under a gate, with one or two requests per packet, and the peers in a
closed loop with about seven and a p99 of 14 to 31 ms.

| Option | Result |
| --- | --- |
| More bisection steps | Reasoned: each step still rests on one p99, and two builds end at different rates, where writes per core differ anyway |
| Every move must pass the latency gates | Reasoned: more moves would then make the gate stricter, so runs of different length would not compare |
| **Fixed rates, and the histograms of three moves pooled** | The p99 is that of all requests during moves. The worst move's p99 is reported beside it. |

The mix, skew, connection count, data-to-memory ratio and limits are unchanged. A move's rate and its
other gates still hold for each move. The earlier figure came only from a move in which compaction
ran; the pool also has the others, so compaction now weighs as often as it really runs.

The peers now get both figures. Their AOF rewrites are off, which favors them: a rewrite's child is
charged only when it exits, so it would fall into an arbitrary window. They also no longer have ten
idle spare servers on their cluster bus while they are measured at rest.

Each trial reports the primary's CPU time per request, its cache size, its disk reads and the
generator's lag, because each of these has explained a difference between two runs of one build.

## `300676ae` against 0.4.0 and Redis

Three alternating runs on an idle 32-core VM, with one move per rate. At 40,000 requests/s a sync did 16,700,
16,900 and 17,700 writes/s per core, with a p99 of 10.4, 10.2 and 8.7 ms. [Later work](saturated-loop.md) has the current figures. Both targets are
missed: 1.02 times Redis like for like, against 2, and 0.58 times its closed loop, against 1. The
migration has 0.69 of the sync's figure at the same rate, but never met the latency gate. 0.4.0 ran
only at 20,000 requests/s, where it passes no trial, so only the closed loops compare equal loads:
52,300 writes/s per core against 38,200 in the median, and 93,000 writes/s against 54,000.

| Sync, requests/s | Primary, µs per request | Of that user time | Cores: primary; source; receiver | Cache, MB | Reads per request |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, 20,000 | 32 to 35 | 17 | 0.67; 0.21; 0.18 | 5 to 14 | 0.32 to 0.35 |
| 40,000 | 19 | 8.5 to 9.2 | 0.77; 0.28; 0.33 | 28 to 32 | 0.29 |
| 60,000 | 15 to 18 | 5.6 to 8.8 | 0.93; 0.29; 0.30 | 30 to 31 | 0.28 to 0.29 |
| 80,000 | 13 to 15 | 4.9 to 8.2 | 1.14; 0.32; 0.38 | 24 to 31 | 0.29 to 0.31 |
| 100,000 | 12 to 14 | 6.3 to 7.8 | 1.17; 0.27; 0.38 | 14 to 21 | 0.30 to 0.33 |

The cores are medians. At 100,000 the primary is saturated: the p99 is 0.25 to 5.4 s, at 26,000 to
33,100 writes/s per core. Its floor is about 6.4 µs per request, so it is at twice that even there.
The source and the receiver take 0.6 cores at every rate, which at 40,000 is over 40% of the total.

The gate decides the figure. At 60,000 and 80,000 the p99 is above it with the loop near saturation,
and durable Redis on the same disk misses it too from 40,000 on. No rate below 40,000 was tried.
Three runs took 28 minutes with the builds, which is why no moves were pooled.
