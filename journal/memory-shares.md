# Dividing a node's memory

## Problem

A fleet node has 1,000 MB for four copies, and each of its one or two primaries had about 41 MB of value cache. At Zipf 0.99 each doubling of the cache saves 0.03 disk reads per request.

| MB | 0.2.0's division (computed) | Now (measured, or the budget's constant) |
| --- | --- | --- |
| Four key indexes | 406 | 406 |
| Unused: headroom below the limit | 175, with code, allocator and huge-page reserve | 35 |
| Code; huge-page reserve; heap, sockets and pools | | 14; up to 16; about 100 |
| Flush buffers, mostly idle | 105 | 52 |
| Overlays, nearly always empty | 52 | Counted when used |
| Log tails | 52 | 13 |
| An empty range index | 52 | 0 |
| Value caches of replicas | 40 each | 15 to 30 each |
| Value caches of primaries | 40 each | 240 to 260 alone; 140 to 155 each for two |

The replicas' indexes are the largest item left, 200 to 300 MB. A replica without one would need minutes to take over. The 100 MB of heap is a remainder: we did not find out what it consists of. Peak resident sizes in the fleet were 905 to 966 MB.

The primary of `bench/moving-shard` has 500 MB: 238 of indexes, 82 of caches, 22 of memtables, 22 of log tail, 15 of flush buffer, 29 of headroom and, by subtraction, about 90 of code, heap and pools at their recent peak. It misses 0.19 values per request, which is
what 0.2.0's profile gave, so **we showed no gain there**; the two were not run side by side. Two runs peaked at 455 and 462 of 477 MiB, so the headroom cannot shrink further.

## The pool

The caches get what the rest of the process leaves of a target, so nothing that might be used needs a reserve of its own. Only the flush buffers have one, because all four copies reach their checkpoint together and an evicted value returns only through a disk read.

The old controller integrated the excess over its target. With a pool that is larger than the true room, that first has to wind through the unused part, and overshoots by 60 MB during a load (reasoned). The new one measures the uncounted memory
directly, follows a rise at once and a fall over 30 s.

**We forgot the allocator.** The heap was trimmed only above the target, and the caches now keep the node below it, so 80 to 160 MB of free heap stayed resident and displaced them: 100 MB per primary instead of 165, and 0.14 reads per request. A nearly full node now trims every 10 s.

## The shares

| Option | Result |
| --- | --- |
| By role | Reasoned: starves a replica that serves readers |
| By misses | Reasoned: a primary whose data fits shrinks until it misses |
| By hits in a ghost cache | Reasoned: the true marginal gain, but it needs minutes of samples, and the range index would need one too |
| By request rate | Optimal under a Zipf law, but a shard that is hot on cached keys takes three quarters from its neighbour |
| **By its square root, and at least 1/8 of a primary's for a replica** | Chosen |

A replica's part is the price of a failover. Misses fall with the logarithm of the size, so 30 MB of the most often written values already miss only 31% of the first reads, against 17% for the old primary. Twice that would save 3 points after a failover, and cost every
shard 1 to 3 points all the time (reasoned).

A copy lends what it has not filled, so a new primary takes memory from its neighbours only as fast as it misses. The first rule lent everything beyond 8/7 of the used bytes. A cache without readers fills only its main queue, so it shrank itself to 43% of its share; the factor is now 3/2.

A planned replacement [warms the successor](peer-reads.md#warming-a-cache). Any other new primary [scans the segments that it misses most](cache-filling.md).
