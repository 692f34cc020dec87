# End-to-end profiles of the write path

## Problem

Each module had a microbenchmark, but the whole server had never been profiled. `perf` on three copies showed:

| Load | Largest costs |
| --- | --- |
| Unpipelined SET | 71% of the primary is in the kernel, and 51% in `send` alone |
| Pipelined SET | Index prefetching waits for its own pointers: 17% of the primary and 20% of a replica. p99.9 was 954 ms |
| ZINCRBY | Memtable descents (22% of the primary), then dependent misses in filters, block indexes and blocks |
| Mixed, data at 4 times the memory | 2.7 KB of disk reads per request. No function exceeds 3% apart from kernel wakeups |

## Each change alone

One binary with a temporary switch per change, alternating runs of 1 or 2 s on an idle 32-core VM. Clusters of nearly identical builds differed by up to
20%, so a smaller difference shows nothing.

| Change | Load | Without | With | Verdict |
| --- | --- | --- | --- | --- |
| [Adaptive group commit](group-commit.md) | `open-loop`, CPU µs | 34.7 | 22.0 | Kept |
| A pipeline's cold values are read concurrently | `cold-pipeline`, k/s | 11.4, 8.7, 9.4 | 29.5, 26.6, 27.4 | Kept: 2.9× |
| Prefetch one level for all keys, then the next | `set-pipelined`, CPU µs, on two VMs | 5.38; 5.19 | 4.90; 5.03 | Kept. Within noise, but its share of a replica's profile fell to 4% |
| AVX2 checksums | The same | 4.16; 4.98 | 4.90; 5.03 | Removed later: see below |
| A floor for background work that follows the write rate | The same, p99.9 in ms | 89; 626 | 44; 21 | Kept |
| Recycle all segments of a checkpoint interval | `overwrite`, write amplification, one run | 3.32 | 2.51 | Kept. No gain in CPU time was shown |
| ThinLTO | `get-pipelined`; `set-pipelined`, k/s | 820; 381 | 878; 289 | Rejected: no consistent gain, and slower links |
| Each run remembers its last searched collection | `zrevrank`, k/s | 198, 231, 230 | 212, 208, 164 | Reverted: no gain, although the search was 5% of a profile |
| The heap on huge pages, one run | `set-pipelined`; `get-pipelined`, k/s | 399; 590 | 396; 594 | Rejected |

Together, against the baseline commit: pipelined SET went from 175, 412 and 196 k/s to 367, 381 and 433 k/s, and its median p99.9 from 561 to 6 ms.
Unpipelined SET did not change (72 against 76 k/s): it is at the socket's limit, as Valkey without persistence is (83 k/s).

Page zeroing took 14 to 26% of short profiles. We take it for the value cache growing to its capacity, not for allocator churn, because it almost vanishes with
a small memory limit. We therefore added no pooling.

## Whole values against delta records for carts

The range index already logs one record per changed field, so the delta side is the real server with hashes never inline:
`experiments/delta-carts.patch`. A delta format for inline values was not built.

| `cart-pipelined`, cached | k/s | CPU µs, primary / all copies |
| --- | --- | --- |
| **Whole value** | 312, 347, 348 | 2.9 / 4.6 |
| Delta | 200, 171, 196 | 5.1 / 7.8 |

These carts have at most 1 KB, and loopback has no link limit. Carts near the 4 KiB threshold on a slow link may favor deltas.

## Eager against lazy compaction

`overwrite` with a million keys, changing `kMaxOverheadPercent`, the garbage that is tolerated. One run each, all three at the same time on one disk. Keeping
raw log segments as value files ([eager-flush.md](eager-flush.md)) was not built.

| Garbage | Disk use over live data: end, peak | Write amplification | CPU µs |
| --- | --- | --- | --- |
| 20% | 2.25, 2.39 | 2.69 | 9.0 |
| 45% | 2.32, 2.53 | 2.59 | 8.9 |
| 150% | 2.78, 2.94 | 2.14 | 7.9 |

We expected 20% to meet the target of 2× and to cost far more writes. It did neither, so at full write speed compaction evidently lags, and its one
serial task, not the threshold, limits disk use. That was [mostly wrong](value-compaction.md#at-full-write-speed).

## The second profile: pipelined SET

On an idle VM the primary's loop was 93% busy at 385 k/s, and each replica 45%. The disk took 400 MB/s, and three `dd` writers reach 1,800 MB/s with durable 256 KiB
overwrites. A load generator that never sleeps did not help (319 and 345 k/s). On tmpfs the rate was 473 and 490 k/s. So the primary's CPU limits first:

| Part of the primary, on tmpfs | Share |
| --- | --- |
| Sending replies; sending to the replicas; receiving | 24%; 9%; 5% |
| Parsing and prefetching; executing | 12%; 10% |
| Applying to the index and the cache | 9% |
| All copies of values in user space, counted above | 2.6% |
| Allocating coroutine frames, counted above | 0.7% |

We had suspected the frames and the copies. Removing both could gain 3%, so neither was redesigned. The overlay takes 2%, and a blind SET searches the index only once.

Alternating clusters on an idle VM cannot resolve less than about 10%: two builds with the same changes took 2.45 and 2.65 µs, and two that each lacked one took
2.23 and 2.28. A **pair** resolves more. The two replicas of one cluster do identical work, so one runs the change, both loops share a core, and we compare their CPU times.
Identical replicas differed by 3 to 5%. Pairs and shares are from a busy machine.

| Change | Alternating, k/s without; with | Pair or profile | Verdict |
| --- | --- | --- | --- |
| [Send threads](send-threads.md), one | 314, 409, 426; 522, 525, 490 | | A setting |
| Prefetch the cached value that a put overwrites | Median of five: 399; 347 | Replica: -14, -13, -15, -22% | Kept: [confirmed later](#two-changes-against-their-removal) |
| Keep the flush buffer between frequent checkpoints | Median of five: 400; 347 | Replica: -11, -10, -8, +8%. Page zeroing fell from 10% to 1.5% | [Removed later](#two-changes-against-their-removal) |
| One request list per port; prefetch the overlay and the slot counters | 342, 388, 408; 314, 409, 426 | Those functions fell from 7.1% to 3.0% | Kept |
| [Log only a batch's last value](#replaced-values) | 342, 388, 408; 345, 410, 464 | | Rejected |
| At most 256 requests per turn, not 4,096 | Median of five: 347; 373 | | Rejected: within noise, also with send threads |
| `-O3` with ThinLTO | 314, 409, 426; 330, 307, 384 | | Rejected again |
| The heap on huge pages | 314, 409, 426; 369, 371, 413 | | Rejected again |
| AVX2 checksums | 373, 343, 355; 314, 409, 426 | 125 against 182 ns per 4 KiB, and equal at 290 bytes: 0.5% of a SET | Removed |

The first profile blamed page zeroing on the growing cache. That was wrong in part: every checkpoint mapped a new flush buffer.

### Two changes against their removal

Two changes had been kept on the pairs alone. We ran `set-pipelined` on `a1e1c45` and on a build without each, in 15 rounds on two 8-core VMs. Each round had new clusters,
a rotated order and three alternating runs of 4 s. Cells are CPU µs per SET: the mean and range for all copies, and the mean for both replicas.

| Build | First VM, 9 rounds | Second VM, 6 rounds | Rounds slower than with both |
| --- | --- | --- | --- |
| With both | 7.50 (6.9-8.2); 3.68 | 5.10 (4.9-5.3); 2.47 | |
| Without the prefetch of an overwritten value | 7.94 (7.5-8.6); 3.97 | 5.43 (4.8-6.2); 2.71 | 11 of 15 |
| Without the retained flush buffer | 7.45 (6.8-8.1); 3.64 | 5.09 (4.4-5.6); 2.47 | 6 of 15 |

The prefetch saves 6% of all CPU time and 7 to 9% of a replica's, about half of what the pairs showed. The retained buffer saves nothing, and commit `f1fc687` removes it.

### Replaced values

A batch is atomic, so a value that a later write of the same batch replaces is never visible. `experiments/replaced-values.patch`, which applies to commit `06979bf320a0`, leaves it out of the log.
With Zipf keys the disks wrote 388 instead of 551 MB/s, and all copies took 4.3 instead of 5.1 µs. The primary, which limits, gained only 4%.

P1 says that an acknowledged write is on two disks, and the simulator looks for its bytes there: 224 of 500 seeds failed that check. The gain does not justify a weaker promise.

## Scaling over event loops

The rate did not grow from 1 to 8 loops, and we blamed the shared disk. That was wrong. It stayed flat with 16-byte values at 120 MB/s, and on tmpfs, and eight Valkey
shards reached only 1.5 to 2 times one. The load generator kept 1,024 requests outstanding over the whole cluster, so the rate was 1,024 divided by the latency.
The benchmark now gives each shard that many, with uniform keys; [Performance](earlier-measurements.md#scaling) has the result.

The loops share one mutex, the background scheduler's. Locking took 0.2% of a profile with eight loops.

## A suspected regression

Between two comparisons on different VMs, `session` fell from 92 to 65 k/s, and the ratio of `set` to the best durable peer from 4.0 to 2.5.
Five alternating runs of 3 s on a third, slower VM showed no difference between 0.1.0 and `5c4d794`:

| k/s, median and range | 0.1.0 | `5c4d794` |
| --- | --- | --- |
| `set` | 60 (53-68) | 57 (53-66) |
| `cart` | 52 (46-54) | 51 (42-56) |
| `session` | 50 (46-54) | 50 (47-54) |

So the unpipelined path neither gained nor lost measurably, and a ratio from one VM does not carry over to another.

## Open

- The moving shard has [its own entry](moving-shard.md).
- The heap on huge pages, rejected twice above, [does gain](heap-on-huge-pages.md) under the main job.
- ZINCRBY still misses its target, although its [cache misses now overlap](range-cache-misses.md).

It happened again with `c47ebbe`: `set` gave 94, 71 and 60 k/s, and `a1e1c45` 88, 81 and 89 in between, minutes apart. Redis slowed down with it. With both clusters up at once, five alternating
runs on a slower VM showed no consistent difference:

| k/s, median and range | `a1e1c45` | `c47ebbe` |
| --- | --- | --- |
| `set` | 43 (38-47) | 41 (38-43) |
| `set-pipelined` | 286 (222-345) | 317 (209-356) |
| `cart` | 41 (37-71) | 45 (39-50) |

## The closing comparison

    # In the checkout of cf30957, after make, tools/install-peers and ulimit -n 20000; OLD is that of 82409a0
    compare() { bench/throughput --duration 2 --system OLD/build/release --system pinkv "$@"; }
    compare set cart session --system valkey --system redis --system 'valkey --io-threads=4' --system 'redis --io-threads=4'
    compare 1-client --repeats 5
    compare set-pipelined --system valkey-volatile --system 'valkey-volatile --io-threads=2' --system 'valkey-volatile --io-threads=4'
    compare zincrby zrevrank top100 --system valkey-volatile --system 'valkey-volatile --io-threads=4'
    compare overwrite; compare cold-rank

Alternating runs of 2 s on one idle VM with 32 AMD EPYC cores, with pinkv's default settings and one generator. Cells are thousands of requests per second in each run, and then the median CPU µs per request
of the primary / of all copies. Bold marks the best peer, and a ratio divides the medians.

| Durable | `set` | `cart` | `session` |
| --- | --- | --- | --- |
| `82409a0` | 79, 82, 79; 11.9 / 14.8 | 86, 75, 84; 11.7 / 14.3 | 86, 83, 75; 12.0 / 14.2 |
| `cf30957` | 135, 124, 119; 16.4 / 19.0 | 157, 161, 139; 14.0 / 15.9 | 144, 143, 161; 15.1 / 16.9 |
| Valkey | 18, 31, 24; 32 / 48 | 28, 33, 27; 24 / 32 | 29, 35, 35; 23 / 30 |
| Valkey, `io-threads 4` | **30, 34, 45**; 94 / 163 | **35, 32, 42**; 97 / 167 | **47, 52, 47**; 77 / 130 |
| Redis | 24, 26, 25; 30 / 44 | 31, 31, 29; 25 / 33 | 36, 31, 36; 20 / 27 |
| Redis, `io-threads 4` | 12, 17, 18; 130 / 183 | 31, 28, 28; 105 / 116 | 34, 37, 36; 79 / 98 |
| Median p99 of `82409a0`; of `cf30957`, ms | 11.5; 9.4 | 10.9; 6.2 | 10.9; 7.4 |
| Ratio to the best peer; target 3× | 3.6×: met | 4.5×: met | 3.0×: at the limit |

| Valkey without persistence | `set-pipelined` | `zincrby` | `zrevrank` | `top100` |
| --- | --- | --- | --- | --- |
| `82409a0` | 392, 395, 427; 2.35 / 4.64 | 256, 251, 262; 3.84 / 7.11 | 309, 349, 250; 3.21 / 3.49 | 131, 140, 125; 7.33 / 7.87 |
| `cf30957` | 293, 390, 407; 2.80 / 4.84 | 222, 212, 283; 4.85 / 7.45 | 349, 341, 242; 3.41 / 3.63 | 117, 168, 144; 8.03 / 8.38 |
| Valkey | 322, 408, 422; 2.43 / 7.14 | 106, 115, 124; 8.69 / 23.1 | 205, 170, 193; 5.14 / 5.16 | **77, 84, 70**; 12.8 / 12.9 |
| Valkey, `io-threads 2` | **600, 461, 577**; 3.46 / 10.4 | | | |
| Valkey, `io-threads 4` | 497, 589, 499; 7.99 / 16.0 | **125, 139, 133**; 28.6 / 56.6 | **241, 193, 229**; 16.6 / 20.6 | 83, 72, 76; 48.3 / 48.3 |
| Median p99 of `82409a0`; of `cf30957`, ms | 5.3; 8.5 | 6.3; 9.0 | 5.4; 6.2 | 13.3; 13.2 |
| Ratio to the best peer; target | 0.68×; 2×: missed | 1.7×; 3×: missed | 1.5×; as for `82409a0` (1.3×): met | 1.9×; as for `82409a0` (1.7×): met |

| Other figures | `82409a0` | `cf30957` |
| --- | --- | --- |
| One serial client, requests/s | 2,235; 2,223; 1,991; 2,280; 2,161 | 2,098; 1,755; 2,083; 2,215; 1,964 |
| Its median p50, p99 and p99.9, ms; CPU µs of all copies | 0.44, 0.69, 0.98; 329 | 0.46, 0.71, **2.13**; 367 |
| Index bytes per key; per member (one run from here on) | 36.2; 2.36 | 36.0; 2.38 |
| Peak disk use over live data; write amplification | 2.04; 2.98 | 1.79; 2.78 |
| Uniform GET on one connection: disk reads; k/s; p99, ms | 0.94; 39.3; 0.54 | 0.94; 36.7; 0.72 |
| Uniform SET: median k/s of 15 steps; CPU µs; p99.9, ms | 299; 3.25 / 7.52; 50 | 287; 3.87 / 8.33; 9.5 |
| Uniform cold ZREVRANK: disk reads; k/s | 5.51, with background I/O still running; 15.5 | 2.81; 32.0 |
| After removing a million members, CPU µs: ZREVRANK; top 100 (Valkey: 4.10; 20.3) | 3.62; 8.77 | **5.66**; 7.83 |

**Worse than `82409a0`**, with no cause isolated:

- ZINCRBY's median rate is 13% lower, although its best run is the highest. The primary takes 26% more CPU time, and the disks write 137 instead of 69 MB/s.
- The p99 of pipelined SET and ZINCRBY is 1.6 and 1.4 times as high, and the p99.9 of pipelined SET is 17.7 instead of 6.6 ms.
- A serial client's p50 and p99 are within the limit of 10%, at 5% and 3%. Its p99.9, which four requests of a run decide, has doubled.
- ZREVRANK after the removal takes 56% more CPU time. An earlier build once had the same 5.6 µs, so the figure may depend on the state of the merges.
- The unpipelined rates are 1.6 to 1.9 times as high, but each request costs 11 to 28% more CPU time. The [send threads](send-threads.md) now start by themselves.
