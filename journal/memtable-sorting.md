# Sorting a memtable only when it is needed

## Problem

A ZINCRBY made up to three updates of the memtable's tree on every copy, although a replica usually serves no reads. On a replica of the moving shard that was 1.3 µs per ZINCRBY, because each batch of the log
found the tree evicted from the CPU caches. Flushes and merges took about as much again.

## Options

| Option | Result |
| --- | --- |
| Append records to a buffer, and sort at the flush | Reasoned: a lookup needs an index anyway, and the first rank after a failover would sort up to 64 MiB |
| A hash table alone, with a radix sort at the flush | Reasoned: a second flush path with ties on equal scores, for 0.1% of a core on the moving shard |
| **Let the tree's update queues grow while no ordered query runs** | Chosen |

Lookups use the hash table, which is always current. Each ordering has a queue of up to 16,384 updates. A member's write replaces its previous one while that is queued, so a hot member reaches the tree once.
The flush sorts the rest in steps, while the tree is in the CPU cache.

A rank has to empty its queue first. So the queue's limit is a sixteenth of the writes since the last ordered query: a primary with ranks sorts eagerly as before, and a rare rank pays for a sixteenth of the writes at most.
It sorts 480 entries per step.

The first version identified a queued update by 16 bits. A quarter of the stale numbers then pointed into the queue, and checking them was 2% of a primary's profile. The number has 32 bits now.

## Each change alone

CPU microseconds per request of the leaderboard's mix on a copy that only applies, in the driver of [score-cache.md](score-cache.md) on an 8-core VM. It includes flushes and merges on a simulated disk, and has warm CPU caches.
The variants ran at the same time, three times.

| Variant | µs | Of the first row |
| --- | --- | --- |
| All changes | 0.85, 1.00, 0.90 | |
| Eager sorting | 1.05, 1.20, 1.23 | +20 to 37% |
| Merges copy single entries, not [spans](#spans) | 0.91, 1.05, 1.24 | +5 to 38% |
| No [separate limit for small runs](range-merge-policy.md#small-runs) | 0.94, 1.07, 1.14 | +7 to 27% |

With 64 MiB memtables most members leave the queue before their next write. `bench/throughput zincrby` showed no gain on the primary: 4.41 against 4.42 µs, and on another VM 5.30 against 5.15, both together with the staged request pipeline.
All copies together took 7.9 against 8.3 and 9.0 against 10.6 µs, which includes the delayed feed of one replica.

## Spans

`MergingCursor::TakeNext` is one chain of dependent loads per entry. A merge now takes all entries of a block that precede the other inputs' next key, and copies their bytes and directory entries at once.

## Edges

The keys of an [edge](range-query-speed.md) were strings in a B-tree, and a third of the benchmark's updates are to the top 128 members. They are now offsets into one buffer.
Top-100 in `range_index_benchmark` took 0.82, 0.99 and 0.67 µs against 1.87, 0.99 and 0.94. Through the server the difference was within the noise.

## Merges stay on the loop

A merge step takes about 100 µs, and merges were 0.3% of the primary's profile after these changes, in one run without a large merge. A worker thread would add its handover to the CPU time that the target counts (reasoned).
