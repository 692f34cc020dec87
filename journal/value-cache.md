# Which values to cache

## Problem

On the moving shard, about every second request read the disk. The value cache was one FIFO queue of chunks, in which an item was stored again if it was
read in the oldest third. Every write outside the newest chunk appended another copy, and a key that was used once stayed as long as a hot one.

## Options

The real `ValueCache` replayed the cart and session mix: 5.8 million keys, Zipf 0.99, the last 2 of 6 million requests. Figures are the percentage of
value reads that miss. They are deterministic.

| Policy | 8 MiB | 32 MiB | 96 MiB |
| --- | --- | --- | --- |
| One queue | 52.5 | 42.5 | 34.4 |
| Probation and main queue, overwrites in place | 49.3 | 40.4 | 31.3 |
| The same, with a history entry per 2 KiB of capacity | 48.0 | 39.1 | 30.8 |
| **A history entry per 512 bytes** | 47.0 | 38.1 | 29.7 |
| A history entry per 256 bytes | 46.8 | 37.9 | 29.6 |
| Bound: the hottest keys, known in advance, with no header or padding | 38.3 | 29.1 | 21.7 |

The chosen policy misses 10 to 14% less. The history is a table of 16-bit fingerprints; a key that misses again soon goes straight to the main queue.

Frequency counters with reinsertion at eviction, as in S3-FIFO, were not built. Eviction would have to scan 2 MiB and update thousands of index entries,
while the present cache promotes on a hit, when the entry is in the CPU cache anyway.

We feared that reading the old item's header would slow cached writes. Pipelined SET showed no loss on a busy machine, and prefetching that header in the
applier gained nothing (4.63 against 4.66 µs for all copies).

## Capacity matters more than policy

At Zipf 0.99, each doubling of the cache removes about 4.5 points of misses. With a limit of 312 MB, the budget left the value cache about 7 MB:

| Cause | Fix |
| --- | --- |
| Section directories took 50 to 90 MB | [Packed](section-list.md) |
| The flush buffer got a quarter of the rest, although it never exceeds one segment | Limited to the segment size |
| The range index got half of the caches for a sixth of the data | The shares follow the bytes on disk |

It now gets about 40 MB (both computed from the budget; the last two fixes were not measured separately). Raising `--memory` from 312 to 400 MB, before the
sections were packed, cut the disk reads at 60,000 requests/s from 23,600 to 18,900 per second.

The log cache keeps its eighth: without it every checkpoint reads its log back from disk, on all three copies (reasoned). Replicas still fill their value
caches, which is 3% of a replica's profile and keeps the written hot keys warm for a failover. They read no values from disk to apply records.
