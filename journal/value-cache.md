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

## Admission by frequency

The two queues above kept 8 points of misses over the bound, and a fleet on throttled disks needs every one ([memory shares](memory-shares.md)). The real `ValueCache` and `KeyTable`
replayed the generator's cart and session mix again: 1.45 million keys of each kind, loaded in random order, then 9 million requests, of which the last third counts. Three workloads, because
a policy that is tuned to a fixed Zipf law can ruin the user's real one, in which a shopper is active for minutes:

- **Zipf:** the benchmark's.
- **Sessions:** each shopper makes about 40 requests while among the newest 10,000 or so, and none afterwards.
- **Mixed:** half of each.

| Percent of reads that miss, 32 MiB | Zipf | Sessions | Mixed |
| --- | --- | --- | --- |
| The two queues of 0.2.0 | 35.6 | 18.9 | 37.4 |
| Decayed count per byte, saturating at 16; the clock advances with accesses and admissions | 31.1 | **36.6** | 38.8 |
| Saturating at 8; at 4 | 31.1; 31.8 | 28.9; 23.5 | 37.4; 37.5 |
| At 8, with a clock that admissions advance four times as fast | 34.5 | 15.7 | 36.3 |
| At 8, with a third of the capacity for probation | 31.7 | 40.9 | 44.5 |
| The clock advances when a key with four recent accesses misses | 30.4 | 17.3 | 33.6 |
| The same, with the square root of the size | 29.9 | 18.5 | 34.2 |
| The same, with 1/16 for probation | 29.8 | 22.6 | 34.7 |
| **Final: as row 6, and the main queue is also cleaned without garbage** | 30.1 | 16.0 | 32.4 |

At 8 and 96 MiB the Zipf misses fell from 44.9 and 27.8 to 39.6 and 21.9. A cache that has seen only writes, as on a replica, missed 31.0% of the first 35,000 reads instead of 37.3%.

We expected to need a count-min sketch, which costs a cache miss per access and, for a window of 64 accesses per cached item, about 5% of the cache (reasoned). The index entry of an uncached key has 27 unused bits,
so its exact count lives there for nothing, and the count of a cached key is in its item's header. The price is that eviction must look up the entry. It does so in batches, a step of 8 KiB at a time.

Three things went wrong.

- **The cache froze.** The first version cleaned the main queue only to make room. After a preload it was full of cold values, its threshold was above every priority, nothing entered, and so nothing was cleaned.
  The replay hid this, because carts that change size leave garbage. On the fleet the capacity had shrunk while the indexes grew, and the result was 0.25 reads per request with 160 MB, worse than 0.2.0 with 41.
  A unit test with equal sizes showed it too: 57% misses where 5% are compulsory. Rejections and the clock now make cleaning due.
- **Then it cleaned all the time.** Any due byte started a whole step: 2.6 moved items per request instead of 0.5, and the top symbol of the servers' profile.
- **Resized items in probation** seemed a way to keep garbage out of the main queue. It cost a point of Zipf misses.

Moving about 0.5 items per request is the policy's CPU cost; the old one moved only what was read near its eviction. A copy without readers no longer copies a written value that is below the threshold.
Fuller queues (86 to 98% live) gained 0.3 points for more moves, and were not taken. Headers and padding still take 40 of an item's 450 bytes; halving that would gain 0.3 points (reasoned).

## A smaller capacity

A node shrinks its caches when it gets another primary or copy, or when its heap grows. The threshold crosses all priorities within 17 points of occupancy, so after a decrease it exceeded every one. The cleaner then evicted
the most frequent items with the others, and afterwards the cache admitted everything. The real cache, with 2 million keys of 64 to 1,024 bytes under a Zipf law, after 12 million reads; percent of reads that miss:

| | 120 and 100 MiB in turn | The 50,000 reads after a fall from 120 to 70 MiB | CPU time of that fall |
| --- | --- | --- | --- |
| A constant 120 or 70 MiB | 14.0 | 18.5 | |
| Before | 18.9 | 27.9 | 1 ms |
| Frequent items are moved out of each dropped chunk | 19.1 | 21.0 | 24 ms |
| The same, and the cleaner never evicts a frequent item | 17.2 | 19.1 | 35 ms |
| The threshold may rise by one doubling, and then slowly | 16.4 | 22.9 | 1 ms |
| The same, and chunks are cleaned instead of dropped | 16.2 | 21.1 | 55 ms |
| **The threshold settles where a step of the cleaner frees half of its bytes** | 16.5 | 22.4 | As before |

We had blamed the dropped chunks, but saving their frequent items did nothing for a varying capacity, and it stalls the loop. Protecting frequent items failed once most items were frequent: with a count of 3 as the limit,
a constant capacity missed 16.6%. The fixed rise needs a floor for a cache that was not full, and with values of one size that floor made it worse than before (26.5% against 25.0, and now 21.6).
