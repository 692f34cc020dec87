# Flushes and compactions leave the event loop

## Problem

Every copy applies, flushes and compacts every write, and the primary does so on the loop that limits its rate. With 16,384 slots a section has one to three
entries. Compaction spent several coroutine frames and string allocations on each, and its prefetching, which looked ahead within a section, overlapped nothing.

## Design

`Runtime::RunOnWorker` calls a function on another thread. Cancelling the task blocks until the function returns, so it can borrow the caller's variables. The
alternative, shared ownership, would release file references on the wrong thread. Workers run under `SCHED_BATCH`, so their wakeup preempts no loop. The simulator
calls the function between two yields.

A call costs two thread wakeups, so it gets 1 to 4 MiB of work.

| | On the loop | On a worker |
| --- | --- | --- |
| Flush | Reading the log, writing, redirecting the keys | Parsing, digests, checksums, sorting by slot, encoding, a large directory |
| Compaction | Reading, decoding indexes, lookups in batches of 32 across sections, writing, redirecting the keys | Verifying, copying, encoding |

## Measurements

One replica's samples from `perf`, grouped by symbol, in ns per write. Medians of three alternating runs of dc1e1e0 and this design on a 4-core VM. The later build also
has fewer wakeups for replication, so kernel time is left out. In the first two loads it still had the applier pipeline that lost below. "Index" includes the lookups of compaction, and "copies" are `memmove`, checksums and `malloc`.

| Load | Build | Index and cache | Flush and compaction | Copies | All on the loop | Worker | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Uniform overwrites of 2 million keys, 100,000/s | Before | 1,155 | 642 | 523 | 2,320 | | 2,320 |
| | After | 826 | 308 | 213 | 1,347 | 432 | 1,779 |
| Mixed, 600 MB, a checkpoint every 250 ms | Before | 889 | 471 | 623 | 1,983 | | 1,983 |
| | After | 849 | 377 | 358 | 1,584 | 445 | 2,029 |
| Pipelined SET, Zipf, on an 8-core VM; the two runs of each that have a profile | Before | 640, 608 | 108, 101 | 238, 224 | 986, 933 | | 986, 933 |
| | After | 474, 525 | 37, 51 | 198, 219 | 709, 795 | 112, 109 | 821, 904 |

**The loop gains 42% of this work under overwrites and 20% under the mixed load. Total CPU time falls by 23% and not at all, respectively.** `bench/throughput overwrite` gave a disk use
of 1.82 times the live data, a write amplification of 2.76 and 36.2 bytes per key, in one run.

### Larger disk operations

On a replica each operation costs about two wakeups. Where the scheduler allows 200 MB/s, flushes and compactions now read and write up to 1 MiB at a time, and otherwise 256 KiB as
before. Uniform overwrites on an 8-core VM with `min-transfer-rate` 202MB, three alternating runs:

| Step | Replica: kernel, ns per write | Replica: total | Primary's loop | Write p99, ms |
| --- | --- | --- | --- | --- |
| 256 KiB | 1,893, 1,959, 1,892 | 4,494, 4,707, 4,682 | 5,987, 6,017, 5,860 | 9.9, 11.1, 10.0 |
| **Up to 1 MiB** | 1,538, 1,455, 1,465 | 4,124, 4,097, 3,907 | 5,611, 5,754, 5,564 | 12.1, 11.5, 10.6 |

That is 12% of a replica's CPU time, for 0.4 to 2.2 ms of p99 at that rate. A throttled disk keeps the small steps, so its operation count is unchanged: about 250 a second for four
copies at 8,300 writes/s each (estimated).

## What gained nothing

| Attempt | Result |
| --- | --- |
| A software pipeline in the applier: each cycle advances five prefetch levels of different records (`experiments/pipelined-apply.patch`) | Index and cache took 2,400, 2,592 and 2,499 ns per write against 2,276, 2,348 and 2,260 with windows of 32, on a busy host |
| Prefetching 1, 2, 3 or 5 cache lines of a table instead of 4 | 131, 118, 121 and 136 against 126 ns per lookup, with 4 million keys in 16,384 slots. With 68 slots: 185, 151, 151 and 160 against 152 |
| A branch-free search of seven cells | 126 and 169 ns |

We expected the pipeline to hide a third of the apply time. The samples stayed on the prefetch instructions themselves, and a lookup costs about the same however many lines it fetches.
Our reading is that it waits for address translation, which takes two levels of page tables in a VM. The floor is then about 120 ns for each table lookup. A write needs one, its flush one,
and compaction about two more, plus the value cache's item. Only fewer lookups would help, for example a bitmap of each segment's live records, or no index on some copies.

## A side effect

The changed timing made `AgingTest` fail: one checkpoint in four took 8 ms longer from the 200th day on. Nothing had grown. The rate controller starts a probe at a quarter of its
minimum rate when its baseline is old. An idle period ended the probe without a new baseline, so every later burst of commits started another. An interrupted probe now counts.
