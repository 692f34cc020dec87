# The first end-to-end profile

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
| AVX2 checksums | The same | 4.16; 4.98 | 4.90; 5.03 | No gain, perhaps a loss. Not measured on large values; remove it unless they gain |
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
serial task, not the threshold, limits disk use. The default stays at 60%.

## Open

- The moving shard is limited by cold reads on the primary's loop and by its p99. With 2.9 million keys and 250 MB, the index leaves about 30 MB of caches.
- SETRANGE on a 64 KiB string is the worst gap to Valkey, 97×. Closing it needs a delta record for strings.
- ZINCRBY takes its cache misses one at a time. Overlapping them across a pipeline was not tried.
